-- A slow rehearsal offers the results of its scans, encrypted, to the leader. The
-- leader's answer replaces the offer.
ALTER TABLE pgland.running_rehearsals ADD view_offer bytea, ADD is_offer_accepted boolean;
ALTER TABLE pgland.running_rehearsals ALTER view_offer SET STORAGE EXTERNAL;
