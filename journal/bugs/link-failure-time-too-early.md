# link-failure-time-too-early

- Found by a run of `test_faults_machine.py` at a load average of about 100.
- Trigger: Taking a link down waits for the kernel's RTNL lock.
- Effect: The relay captured for 0.27 s after the recorded failure time, and the test missed its gap.
- Cause: The harness took the time before the system call for that of the failure.
- Fix: It records the times before and after. The loss bound uses the first, and the gap must have begun at the second.
- Test: `test_faults_machine.py` and `test_faults_disk.py`.
- Cost: none.
