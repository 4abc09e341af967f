# Row images

Capturing a written row cost about 14 µs, more than the update itself, and all of it under the row's lock.
