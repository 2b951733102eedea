# The console and the HTTP description

## No framework

The console is a handful of small pages and must load nothing from outside. A framework would add Node.js to
a Maven build. Plain modules need one 40-line helper that makes elements, in which any string becomes a
text node. Trusted Types make that a rule of the browser: assigning `innerHTML` from a test was blocked.

The Closure Compiler lints the modules, since it comes from Maven Central. It and Playwright's driver
are large, and Maven fetches a module's test libraries even when tests are skipped. So these tests have
a module of their own, which `bin/crosscut` does not build.

## Sorting at the node

With 1,000,000 islands a browser cannot hold the table. The node radix-sorts the ids and keeps the last
three orders. On a real cluster, at a load near 190 on 32 cores, the first page of an order took 0.2 to
0.7 s, a page at row 900,000 of the same order 14 ms, and the summary 0.8 s once and then 12 ms.

## One clustering a page

Ranks belong to one clustering. A page resolves `latest` once and names that id in every further call
and link. Only the overview moves on by itself; a candidate that is being read gets a banner instead.

A page reached by a tab had no id in its address, so Back resolved `latest` again. Writing the id into every
address would make a bookmark of the overview expire. Each history entry now holds its clustering and its
scroll position instead.

## A written description, held by tests

Generating OpenAPI from the routes would make the two agree by construction, and so check nothing. It
is written apart, and every reply in every HTTP test is validated against it, with undocumented fields
refused. The server's own list of routes comes from its metrics, which name each from the start.

## What the tests and the screenshots found

- A 401 or 413 on a 4 MB batch reached Java's client as "header parser received no bytes". The node
  had answered and closed with the body unread, which resets the connection, so an expired token looked
  like a dead node. It now reads the body away first, for at most 16 clients at once.
- A CSV download that failed midway went to the error handler, which has no way to take back a 200. It
  now drops the connection.
- A URL parser resolves `accounts/%2E%2E` to the parent path, so no browser can look up the id `..` by
  path. Hence `accounts?account=`.
- Wrong guess: I expected Javalin to decode `%252B` twice, and decoded the path myself. It does not, and
  that code is gone.
- Arrows that bent towards the centre turned a cycle into a row of scallops with no visible direction.
  They now run from dot to dot. Bank-mix bars scaled to the largest bank made a 50% share look whole.

The example alerts were also loaded into a real Prometheus that scraped a hub and a bank. All 15 rules
evaluated without error. Their thresholds are guesses, and none was watched until it fired.

## Numbers that read as smaller ones

Headline figures could break anywhere, and wide tables scrolled sideways with no sign of it on a phone. Either way 152,000,000 could read as 152,000,00. Shorter numbers (152M) would have hidden the exact amounts of the evidence, and hiding
columns by width needs a rule for each table. So a figure never breaks, and any table that does not fit is set tighter, and then wraps each row into titled cells. `ConsoleRingsTest` measures every number against its box at three widths.

"Run a round" copied all of the last manifest's settings, although the weights belong to the hub's policy. It had also carried `group_size` on, so after a clustering with groups it now says that there are none.

## The picture of a flow

Rings are drawn on a circle, which would hide a flow's direction. Flows are laid out in layers, from payers to payees, and a long path winds back in bands, so a cycle closes by itself.
Screenshots of fourteen listed flows changed the first version in three ways:

- A flow of 75 accounts was five screens tall. Above 16 accounts, strangers with the same payers and payees now share a box. No account that the bank deals with is merged.
- In a fan, an amount halfway along a straight arrow stood among five others. Such an arrow now runs level at its lone end, and has its label there.
- With every layer centred, arrows crossed boxes, and seemed to end in them. Each box now moves towards its neighbours' rows, and an arrow takes the least bend that is clear, if any is.

## Pinned cases

A pin could have held its clustering's files, but those take gigabytes, and name every account past the time that the policy allows. So a case is a copy of two replies, the row and the evidence, in the bank's log.
The pages that show a lead show its case unchanged, and voters, checkpoints and backups need no new rule. The price is a cap, since cases are in the heap. At the cap a pin is refused, where a dismissal lets the oldest lapse: evidence cannot be made again.
For the same reason a case is named by its id and its clustering. A later pin would otherwise replace payments that have since left the search's three weeks.

A check of histories found a new voter answering 404 for a case that its peers had. I had only marked its reply as behind. It now passes the read on, as for clusterings.

## Groups as leads

Flows and rings have ids that last, which the desk files notes under. A group's id lasts one night, since nothing that links nights may cross a link. So the bank must know a dismissed group again by itself.

| Option | Verdict |
|---|---|
| Give all groups lasting ids at the bank | A second table of every account, and a join each night, for the few thousand that anybody decides on. Not built. |
| Keyed hashes of the members | To match them, every listed member's name must be read, which is nearly every bucket of the label table. Not built. |
| The label table's own hash of up to 16 members (kept) | The hash names its bucket, so a night's matching reads only those. It is not keyed, and so protects the ids no better than the watchlist beside it does. |

A dismissal or a pin carries those marks in its `Step`. Tonight's group that has most of them shows the old notes. It *is* that lead if over half of the union is shared, and the size at all banks is within a factor of 1.5.
The size is needed because a bank often has one member, who would otherwise hide any group that it later joins. A group that swaps all its members at other banks, and keeps its size, still passes for the same.
It is compared with the members at the decision, never with last night's, so it cannot drift away by small steps.
The first version let a dismissal hide a group that an alert had since reached. A group's revision is now its number of alerted members.

Watched and alerted accounts are found by the same marks, and each is looked up once a clustering. The list's counts of own members take one scan that reads no names. One group's members take another.
The page's poll for colleagues' decisions would have left a line in the audit log every three seconds, so it asks for no members.

Pending groups give 503, and not an empty list that a program would take for none.

## Details that the manual leaves out

- **A ring's row.** `found_as` is `hidden`, unless it is nearly the same as a cluster. `change` is `uncertain` if a bank no longer knew the earlier members.
- **Its members.** `status` is `member`, `joined`, `left`, or `left_behind` by a ring that has just merged into this one. `received_abroad` sums the bank's mirrors, and is empty unless they match the paying bank's records in number and sum.
- **Its payments** have each pair's net `amount`, and its `transfers` without refunds. An empty account stands for a whole bank.
