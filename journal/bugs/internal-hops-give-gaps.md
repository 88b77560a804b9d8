# Complete calls had gaps from hops inside one machine

- **Relay control on loopback.** In a capture without a topology, a Linux cooked header gave these packets a direction, which made their host a node that owns no media
  address. Such hops now count as tapped. The split case `relay-control-on-loopback` tests it.
- **A captured container bridge.** The translated packets matched no binding. A packet behind the node's own NAT now has the owner of its public side.
  `test_split_container_bridge.py` tests it.
