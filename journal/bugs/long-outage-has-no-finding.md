# long-outage-has-no-finding

- Found by the control case of a test for direct media.
- Trigger: All of a party's packets are lost for over 15 s in mid-call, and then arrive again.
- Effect: No loss, no finding and MOS 4.4, although an outage of 10 s gave `one_way_audio`.
- Cause: The sniffer forgets a stream after 15 s, so the outage lay between two flawless records.
- Fix: Those two records have their sequence numbers, and the time between them is judged as any interruption. Other records omit the numbers, except a first
  one that starts over 15 s into its call.
- Test: `test_long_hole_in_a_stream_is_a_fault_only_if_packets_are_lost`.
