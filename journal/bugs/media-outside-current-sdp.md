# Media outside the current SDP was lost or withheld although no other call existed

**Found by** recordings of Asterisk, and inputs rebuilt from reports about other tools. All are fixed, and tested in
`test_split_unusual_media_ports.py` and the split cases.

| Symptom | Cause | Fix |
|---|---|---|
| After direct media, packets from the B2BUA's earlier port were in no dump and no gap. The last RTCP after a transfer was withheld | A binding was forgotten 10 s after its end, although the B2BUA keeps the port for the whole call | The last binding of a port stays a candidate until its call ends. It is the holder if no binding can be missing |
| A single file from a server behind one-to-one NAT lost all media of a caller behind a NAT, without a gap | Neither address of the packets was in an SDP | A translated binding repeats the server's with the address of the packets |
| A STUN query before the offer gave a gap | The query made the port's next call a candidate | An exchange that the port began before its SDP, with a host that is no party, has no candidate |
| A first stream that began 3.5 s after the answer, from a host in no message, was withheld | With one matching address, a stream had to run at the answer | It may instead stop with the call or last for a minute, if no other call had the port |
| In-band DTMF was withheld on a tap | The tones had timestamps of another clock, so they became a second stream | The next sequence number continues a stream whatever its timestamp |

**Remaining.** A STUN query that starts during the call, to a host that is no party, is still withheld. It cannot be told from an ICE check
without reading its attributes.
