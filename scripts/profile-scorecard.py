#!/usr/bin/env python3
"""Runs bin/pgland-bench scorecard with the given arguments, and prints where the time went.

Run it from the root of a built checkout. journal/where-the-time-goes.md explains the output.
"""

import collections
import datetime
import glob
import json
import math
import os
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

ACTIVITY_SQL = r"""
SELECT extract(epoch FROM clock_timestamp()), string_agg(
  CASE WHEN application_name = 'pgland_server' THEN 'control ' ELSE 'landing ' END ||
  CASE WHEN wait_event IS NULL THEN 'cpu'
       WHEN wait_event_type = 'IO' OR wait_event = 'WALWrite' THEN 'disk'
       WHEN wait_event = 'ClientRead' THEN 'client'
       WHEN wait_event = 'ClientWrite' THEN 'send'
       WHEN wait_event = 'SyncRep' THEN 'standby'
       ELSE lower(wait_event_type) END, ',')
FROM pg_stat_get_activity(NULL)
WHERE application_name IN ('pgland_landing', 'pgland_shadow', 'pgland_server') AND state <> 'idle' \watch 0.01
"""
# Customers never write the accounts above 100,000.
UPDATE_SQL = "UPDATE accounts SET balance = balance + 1 WHERE id = 199999;\n"
CREDIT_SQL = """UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT generate_series(100002, 199998, 4));
INSERT INTO ledger (account_id, amount, kind, reference) SELECT id, 1, 'adjustment', 'probe' FROM generate_series(100002, 199998, 4) id;
"""
METRIC_LABELS = {
    "pgland_branch_wait_seconds_sum": "branch", "pgland_fence_seconds_sum": "fence", "pgland_fence_seconds_count": "n",
    "pgland_branch_snapshot_seconds_sum": "snapshot", "pgland_branch_snapshot_seconds_count": "n",
}


def get_percentile(values, percent):
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def format_percentiles(seconds, percents):
    return "/".join(f"{1000 * get_percentile(seconds, percent):.0f}" for percent in percents)


def format_histogram(histogram):
    return f"{histogram['p50_ms']:.0f}/{histogram['p99_ms']:.0f}"


def read_text(path):
    with open(path, errors="replace") as file:
        return file.read()


def read_counters(branch_directory):
    """Returns the machine's cumulative counters: CPU and disk time in seconds, and loopback traffic in MB."""
    ticks = [int(field) / 100 for field in read_text("/proc/stat").split()[1:9]]
    counters = collections.Counter(time=time.time(), busy=sum(ticks[:3]) + ticks[5] + ticks[6], iowait=ticks[4], steal=ticks[7])
    counters["disk"] = max((int(line.split()[12]) / 1000 for line in read_text("/proc/diskstats").splitlines()), default=0)
    counters["loopback"] = int(re.search(r"lo:\s*(\d+)", read_text("/proc/net/dev"))[1]) / 1e6
    for directory in glob.glob("/proc/[0-9]*"):
        try:
            if os.readlink(directory + "/cwd").startswith(branch_directory) or "\0branch-host" in read_text(directory + "/cmdline"):
                counters["host"] += sum(map(int, read_text(directory + "/stat").rsplit(")", 1)[1].split()[11:15])) / 100
        except OSError:
            pass  # The process has exited.
    return counters


class Profiler:
    def __init__(self, work_directory, branch_directory):
        self.work_directory = work_directory
        self.branch_directory = branch_directory
        self.cluster = None
        self.sampler = None
        self.is_finished = threading.Event()
        self.counter_samples = []
        self.part_name = None
        self.start_times = {}
        self.metrics = collections.defaultdict(list)
        self.progress_times = {}
        self.probe_summary = "probes not measured"

    def format_psql_command(self, database):
        url = f"postgres://postgres@127.0.0.1:{self.cluster['ports']['node1'][0]}/{database}"
        return ["psql", "-XAtq", "-v", "ON_ERROR_STOP=1", url]

    def time_statements(self, database, setup_sql, timed_sql):
        """Returns the duration in ms of each statement in timed_sql. An open transaction is rolled back."""
        script = f"{setup_sql}\n\\timing on\n{timed_sql}"
        output = subprocess.run(self.format_psql_command(database), input=script, capture_output=True, text=True, check=True).stdout
        return [float(duration) for duration in re.findall(r"Time: ([\d.]+)", output)]

    def run_probes(self):
        round_trips = self.time_statements("postgres", "", "SELECT 1;\n" * 100)
        commits = self.time_statements("postgres", "CREATE TABLE probe (id int);", "INSERT INTO probe VALUES (1);\n" * 100)
        updates = self.time_statements("app", "BEGIN;", UPDATE_SQL * 100)
        credit = sum(self.time_statements("app", "BEGIN;", CREDIT_SQL))
        medians = [statistics.median(durations) for durations in (round_trips, commits, updates)]
        self.probe_summary = "rtt {:.2f} commit {:.2f} update {:.2f} credit {:.0f}".format(*medians, credit)

    def sample_counters(self):
        while not self.is_finished.wait(0.2):
            self.counter_samples.append(read_counters(self.branch_directory))

    def read_metrics(self):
        sums = collections.Counter()
        for name, ports in self.cluster["ports"].items():
            if name.startswith(("server", "branch-host")):
                with urllib.request.urlopen(f"http://127.0.0.1:{ports[0]}/metrics", timeout=2) as response:
                    for metric, value in re.findall(r"^(\w+_(?:sum|count))\S* (\S+)$", response.read().decode(), re.MULTILINE):
                        sums[metric] += float(value)
        return sums

    def start_sampling(self):
        self.cluster = json.loads(read_text(glob.glob(self.work_directory + "/*/cluster.json")[0]))
        os.environ["PGPASSWORD"] = self.cluster["superuser_password"]
        with open(self.work_directory + "/activity", "w") as output:
            self.sampler = subprocess.Popen(self.format_psql_command("postgres"), stdin=subprocess.PIPE, stdout=output, stderr=subprocess.DEVNULL, text=True)
        self.sampler.stdin.write(ACTIVITY_SQL)
        self.sampler.stdin.close()
        threading.Thread(target=self.sample_counters, daemon=True).start()
        threading.Thread(target=self.run_probes, daemon=True).start()

    def stop_sampling(self):
        self.is_finished.set()
        if self.sampler:
            self.sampler.terminate()
            self.sampler.wait()

    def handle_log_line(self, line):
        match = re.match(r"time=(\S+) ", line)
        if not match:
            return
        logged_at = datetime.datetime.fromisoformat(match[1]).timestamp()
        if "measuring customers without" in line and not self.cluster:
            self.start_sampling()
        if self.part_name and re.search("measuring customers without|verifying the results|running a part", line):
            self.metrics[self.part_name].append(self.read_metrics())
            self.part_name = None
        if match := re.search(r'running a part" name=(\S+)', line):
            self.part_name = match[1]
            self.start_times[self.part_name] = logged_at
            self.metrics[self.part_name].append(self.read_metrics())
        if match := re.search(r"msg=proposal state=(\w+) progress=(.*)", line):
            words = re.findall("[a-z]+", match[2].split(";")[0])
            self.progress_times.setdefault(" ".join(words[:2]) or match[1], logged_at - self.start_times[self.part_name])

    def format_resources(self, start_time, end_time):
        first, last = (min(self.counter_samples, key=lambda sample: abs(sample["time"] - bound)) for bound in (start_time, end_time))
        rates = {name: (last[name] - first[name]) / (last["time"] - first["time"]) for name in list(last)}
        return "{busy:.1f}/{host:.1f}/{iowait:.1f}/{steal:.1f} disk {disk:.2f} lo {loopback:.0f}".format_map(collections.defaultdict(float, rates))

    def format_activity(self, start_time, end_time):
        """Returns the mean number of sessions in each state, in hundredths, and the percentage of samples without a landing session."""
        rows = [line.split("|") for line in read_text(self.work_directory + "/activity").splitlines() if "|" in line]
        samples = [states for sampled_at, states in rows if start_time <= float(sampled_at) <= end_time]
        counts = collections.Counter(state for states in samples for state in states.split(","))
        cells = [f"none{100 * sum('landing' not in states for states in samples) / len(samples):.0f}"]
        for group in ("landing ", "control "):
            shares = [(state.removeprefix(group), round(100 * count / len(samples))) for state, count in counts.most_common() if state.startswith(group)]
            cells.append(group[0].upper() + ":" + "".join(f"{state[:4]}{share}" for state, share in shares if share))
        return " ".join(cells)

    def list_part_lines(self, part, table):
        name, report = part["name"], part["proposals"]
        figures = next(iter(report["classes"].values()))
        row = next(line.split() for line in table.splitlines() if line.startswith(name + " "))
        strategies = ",".join(f"{strategy[:3]}{count}" for strategy, count in figures["strategy_counts"].items())
        yield f"{name} {row[1]} {strategies} {part['duration_s']:.1f}s {' '.join(row[-4:])}"
        proposals = report["proposals"]
        if name == "burst":
            yield " ".join(f"{key[:3]} {format_percentiles([proposal[key] for proposal in proposals], (50, 90, 100))}" for key in ("report_s", "verdict_s"))
        yield " ".join(format_histogram(figures[key]) for key in ("submit_to_report", "land_to_verdict", "submit_to_verdict", "fence"))
        yield " ".join(
            "".join(word[0] for word in re.findall("[a-z]+", stage)) + f"{values['duration']['count']}:{format_histogram(values['duration'])}={values['total_s']:.1f}"
            for stage, values in report["stages"].items() if values["total_s"] >= 0.05)
        before, after = self.metrics[name]
        yield " ".join(f"{label}{after[metric] - before[metric]:.4g}" for metric, label in METRIC_LABELS.items() if after[metric] - before[metric] >= 0.01)
        start_time = self.start_times[name]
        end_time = start_time + get_percentile([proposal["verdict_s"] for proposal in proposals], 90)
        yield self.format_resources(start_time, end_time)
        yield self.format_activity(start_time, end_time)
        slowest = report["slowest"][0]
        attempt_durations = collections.Counter()
        for attempt in slowest["attempts"]:
            attempt_durations[attempt["outcome"][:4]] += attempt["duration_ms"]
        if name == "credit":
            yield " ".join(f"{progress[:14]}@{offset:.1f}" for progress, offset in self.progress_times.items())
        else:
            attempts = "".join(f"{outcome}{duration:.0f}" for outcome, duration in attempt_durations.items())
            index = max(range(len(proposals)), key=lambda index: proposals[index]["verdict_s"] - proposals[index]["submit_s"])
            yield f"#{index} {slowest['kind']} {slowest['submit_to_verdict_s']:.2f} land{slowest['land_to_verdict_s']:.2f} {attempts}"

    def print_summary(self, report, table):
        for part in report["groups"][0]["parts"]:
            lines = []
            try:
                for line in self.list_part_lines(part, table):
                    lines.append(line)
            except (ArithmeticError, LookupError, OSError, StopIteration, RuntimeError, TypeError, ValueError) as error:
                lines.append(f"summary of {part['name']} is incomplete: {error!r}")
            print("|".join(lines))
        quiet_row = next(line.split() for line in table.splitlines() if line.startswith("quiet "))
        print(" ".join(quiet_row[:-2]), re.search(r"quiet ([\d./]+),", table)[1], self.probe_summary)
        print(*re.findall(r"^(?:FAILED.*|Verified)", table, re.MULTILINE), "seed", report["scorecard"]["seed"])


def run_scorecard(arguments):
    """Returns the scorecard's exit status."""
    with tempfile.TemporaryDirectory() as work_directory, tempfile.TemporaryDirectory(dir="/dev/shm") as branch_directory:
        os.chmod(work_directory, 0o711)
        os.chmod(branch_directory, 0o711)
        profiler = Profiler(work_directory, branch_directory)
        command = ["bin/pgland-bench", "scorecard", "--work-dir", work_directory, "--branch-dir", branch_directory, "--output", "report.json", *arguments]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as scorecard:
            for line in scorecard.stderr:
                print(line, end="", file=sys.stderr, flush=True)
                try:
                    profiler.handle_log_line(line)
                except (LookupError, OSError, ValueError) as error:
                    print(f"profiling failed at the log line {line!r}: {error!r}")
            table = scorecard.stdout.read()
        profiler.stop_sampling()
        print(table, flush=True)
        profiler.print_summary(json.loads(read_text("report.json")), table)
        return scorecard.returncode


if __name__ == "__main__":
    sys.exit(run_scorecard(sys.argv[1:]))
