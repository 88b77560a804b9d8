# The order of the test stages

## Problem

`make test` ran its stages in series, in 26 minutes on 32 cores, and live tests that assert deadlines failed now and then. The aim was 12 minutes.

## Measurements

| Stage | Cost |
|---|---|
| Optimized build, with an empty ccache | 76 CPU-minutes, of which parsing library headers is about 70% |
| clang-tidy | About 12 s per file. With ccache and an unchanged input, 0.1 s |
| Simulation suite | An estimated 200 CPU-minutes. 12 minutes beside the live tests |
| `correlate_test` under ThreadSanitizer | One shard took 13 minutes on a loaded machine, and ended last |
| Live tests, with 16 processes | 7.5 to 8.5 minutes. The longest files take 4 |

## Options

| Option | Result |
|---|---|
| Run the stages that only compute side by side, and then those that assert deadlines | Chosen |
| Pass clang-tidy through ccache | Chosen. A changed header or `.clang-tidy` runs it again |
| Precompile the library headers | 45% less time for a source file, and 24% for a test. Not in the build: it hides missing includes, and its path would be in ccache's key |
| Run the live tests beside niced builds | In one run of two, the upgrade test's old proxy stalled and [failed it](bugs/upgrade-test-short-gaps.md) |

The aim is missed: with these limits and seeds, the simulation and the live tests alone take longer than 12 minutes.

## A wrong guess

`index_benchmark` aborted twice under load with "no third node answers". That was first taken for a timeout, and its test moved among the live tests. It aborted there too.
Its nodes served no write marks, which a capability flag had hidden until the flag was deleted. A write then failed whenever the third replica was slow. They now serve them.
