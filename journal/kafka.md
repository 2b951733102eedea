# Consuming Kafka

## The problem

A consumer that posts batches, and commits to Kafka afterwards, is sent records again with other batch boundaries after a kill. On 0.4 that saved five transfers for three.
The ledger's streams trim an overlap of offsets, but only if each offset is a row. Kafka has gaps: markers of transactions, aborted and compacted records, and records that we refuse.

## Offsets

Only the last option was built.

| Option | Verdict |
|---|---|
| Rely on ids | Many feeds have none |
| Make an id of each record's offset | 24 bytes of disk a row, and real ids could no longer be compared with a file's |
| An empty row for each missing offset | A compacted gap may be billions wide |
| A column of offsets | Changes the log's format, only so that a losing consumer's batch can be trimmed |
| A batch spans any range, and must begin where the saved ones end | No format changes. The loser gets 409 and seeks. |

Refusing a gap matters as much as refusing an overlap: a bank that is restored under a running consumer would otherwise take the next batch, and lack the ones between for ever.
A stream is named by the topic's id, since a topic that is made anew begins at 0 again. The id is checked between each poll and its saving.
Trailing markers are saved as an empty batch, or their deletion would look like a loss. These streams are never forgotten, since a topic may outlast a window.

With 1.5 million rows that had no ids, 16 consumers were killed by SIGKILL, two rivals at a time, and a voter once. Rows and sum came out exact.

## Bad records

The bank alone judges values, so topics and batches cannot come to differ. It names one bad row in a reply. The consumer takes that out and makes dry runs of at most 256 rows until one passes,
writes the dead letters, and then saves. The other order could lose a letter; this one may repeat it.

That costs about 13 ms for each bad record: with 1% of them bad, a feed does 7,400 records a second. A reply that lists all bad rows would mend that, and is not built.

A wrong profile would make the whole topic dead letters and pass its offsets, so 1,000 in a row stop the feed. A refusal that asks the sender a question about a whole day stops it too.

Two ways in which a record could be blamed for its neighbours:

- One record with a `status` would give all others in its batch an empty one, which is refused. So records share a batch only if an empty cell means to each what no field does.
- Of two currencies the bank blames the second, even if that is the cluster's. So batches name the bank's currency, and the first row goes alone.

## Speed

JSON with ids in one partition ran at 61,000 records a second at first, with broker, consumer and seven nodes on three cores of a busy machine. Splitting the next 6,000 records while the bank saves
the last gave 80,000, and the consumer's CPU time fell from 26 to 24 s. The machine's load differed between the two runs, and the second had warm voters and TLS to the broker, so that gain is not cleanly its own.

Kafka's client is 12 MB. It lies in `lib/kafka`, which only `consume` has on its class path. The broker is a dependency of a profile, since Maven would download it even when it skips the tests.

## Details that the manual leaves out

- **A stalled consumer.** If another member of its group leaves a partition unsaved for 10 s, it reads that one too.
- **A partition's history.** `consume` knows a partition's history by its last saved record, which it reads again before it saves more. Where that is deleted, it goes by the leader epoch.
  A position that 0.5 saved gets both at the first start after the upgrade. It cannot see what compaction removed before it was read.
- **A topic that was read before its brokers gave ids.** If the group's offsets are not the bank's, `consume` stops. `--same-topic ID` goes on at the bank's offsets, and `--new-topic ID` at the start.
- **Further stops.** `consume` stops at changes with no key or sequence, and at a header that is not the one in use, which `--header` settles. It stops at an undeclared nested field that may be the payment's id, status, currency, date or side; one that is plainly another's, such as `merchant.currency`, only gets a note. After `--accept-loss` it stops again if more records are lost than it named.
- **After a restore.** A record that is among the dead letters stays there, since you may have resent it.
  For the same reason, a payment with no id stays one with a non-member if that bank joined later.

  The offsets of the group, and of a second one named `GROUP.ID` after the bank's keys, show how far and by which profile the feed had read. So keep the dead letters, and both groups, for as long as your backups.
  Under new keys, a bank finds them only if its backup is younger than its first `consume`.
