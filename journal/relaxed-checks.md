# Review of relaxed checks

## Problem

Several checks were relaxed by their authors while tests failed. This review, by a model that wrote none of them, removed or
narrowed each exemption that could hide a fault, and ran the tests again. The verdicts are model-labelled.

| Relaxation | Verdict | Now |
|---|---|---|
| Checker: `misrouted_in_outage` (8b3eafd) | It excused a silent loss, which the `relay_outage` gap has covered since | Removed. No seed needed it |
| Simulation: any fault explains a `shed` gap | Too wide: a `shed` gap that hid packets passed without any fault | Only a call with a fault on one of its nodes may have one. The 0.1% bound applies under overload too. Measured: 0.025% in 100 ordinary seeds, and 0.010% in 147 difficult ones |
| Simulation: a shed call may become sealed | Right only for a late link to a sealed leg | It needs a fault and several legs |
| Live: `multiple_matches` is ignored in a call with a fault (97f323d) | **Hid a fault.** Without it, 2 of 1,852 calls were divided in two | Removed. The index joins both legs |
| Live: needless `shed` gaps under overload | **Hid a fault** that has since been fixed | Removed. None in 719 admitted calls |
| Live: needless gaps are ignored in all early revisions (8ff43cc) | Too wide: the cause is a fault's delay of the slices before it | A fault explains gaps from 12 s before it |
| Live: an old or corrupt disk may lose packets at full size (16ebbf4) | Sound: the test stops the relay for longer than its rings last, and the loss must be in gaps | Kept |
| Live: a lateness of 100 s during the fetch flood (70afe42) | Sound: the final check uses the measured lateness | Kept |
| Live: outages start 0.25 or 2 s early, and 1.2 s before an interface is removed | These are the documented loss windows. Only the full-size run shows 250 ms | Kept |
| Live: 40% of the budget is used, instead of 4% of the calls admitted | No promise names a share, and the cost is documented | Kept |
| Checker: an outage explains later `ambiguous` gaps of its calls (9412a84, 70afe42) | No promise is broken, but no test bounds these gaps. One machine fault run withheld 298,255 of 6.2 million observations in them, some also inside other gaps | Kept |

## New relaxations

A call now stays open while its dialog is observed and all its media nodes are down, because sealing it would be wrong for
every call in progress. A direct-media call without a BYE is then indistinguishable from those until its gateway returns,
and 6 of about 490 seeds failed the 60 s check with such a call. For that pair of features only, the simulation starts the
60 s at the end of the gateway's fault. A second model reviewed that change.

An outage during a call without a BYE also explains its later `end_missed` gap (`all_features` seed 20899). The B2BUA had missed
the setup, so the root leg had no attributed media whose silence could end it. A call that continues on hold has the same records,
and needs that gap.
