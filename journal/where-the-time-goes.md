# Where the time goes on 400 machines

**Questions that one machine cannot answer.** Does the main job still hold at Rovena's size, with 111+9 stripes, the directory and the witnesses, none of which has run on separate machines?
How long does each phase take on the median, the 90th and the last machine, what do the machines wait for, and which limit comes first when the load rises?
A rehearsal on 20 machines checks the scripts.
