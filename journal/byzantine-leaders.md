# Keeping 3 epochs against Byzantine leaders

## The problem

A cross-shard transfer needs 4 blocks, and 3 Byzantine leaders can precede each. With `simulate --stalling-leaders`, 13 of 360
cross-shard transfers took more than 3 s, the slowest 3.9 s. `scale.md` had concluded that no timeout could fix this, because an
honest view of an idle leader lasts 160 ms. That was wrong: it is the *fixed* timeout that must cover an idle leader. A voter
can tell whether a block is due, and can allow far less once it is.

## Options

| Option | Verdict |
|---|---|
| Exclude the attack from the promise | The brief says "with a healthy majority", and 7 honest nodes are one |
| Shuffled leaders, or leader reputation | Makes the worst case rare, or is evaded by an empty block just in time |
| A protocol without a single leader | A rewrite of consensus |
| **A deadline from the time at which a block is due** | Chosen. It changes no voting rule, so it cannot affect safety |

The deadline is twice the fourth longest of the ten leaders' latest views, so three leaders cannot raise it. Writing a second
attack, `--censoring-leaders`, showed four more ways to gain time, and each got its own change.

## What each change gains

Simulated time and proofs, 10 seeds, submissions to 4 nodes, in builds shortly before 5e74883. Each cell has the slowest transfer.

| Build | Stalling | Censoring |
|---|---|---|
| None of the changes | 4,235 ms; 18 of 359 late | 4,565 ms; 8 of 359 late |
| All but the deadline | 2,917 ms | 2,187 ms |
| All but the seal by age | 2,128 ms | 3,048 ms; 1 late |
| All but the request for a withheld block | | 1,466 ms |
| All but the vote delay for future timestamps | | 1,634 ms |
| **All** | 1,528 ms | 1,586 ms |

The last two changes gain nothing measurable in these seeds. They stay because the derived bound in docs/node.md needs them.

With submissions to 2 nodes, 2 of 756 transfers were late (3,439 ms): both nodes were Byzantine and dropped them. With 4, the
slowest of 20 seeds took 1,648 ms.

The seal by age departs from the design, which seals once an epoch. Below 2,048 transfers per epoch a seal now mixes about half as
many. At the peak rate nothing changes, because the count is reached first.

## What it cost, and wrong guesses

- Marshal looks for a finalized block in its buffer only when it gets a finalization. A block that arrived later was ignored until
  the fetch timeout, so the node now reports the finalization again.
- The first vote delay had no limit. A review noted that honest clocks 400 ms apart would then never finish a view.
- **A hot shard suffered.** At 8,000/s on 8-core nodes, 4 of 5 runs refused transfers. Polling the metrics showed the cause: after one lost
  view the next block doubled, missed the deadline, and so did the next two. A voter that allows more time for a larger block would give
  Byzantine leaders that time too, so instead the leader sizes its block to the timeout (0dc4b85). That stopped the expiries but not the
  refusals (2 of 2 runs), because the shard drained its backlog too slowly. `scale.md` continues with abbreviated blocks.
