#include "capture/socket_filter.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if_arp.h>
#include <netinet/in.h>

#include "capture/bpf/abi.h"

namespace callcap {
namespace {

using Program = std::vector<sock_filter>;

constexpr uint16_t kSipPorts[] = {5060, 5061};

Program concatenate_programs(std::initializer_list<Program> parts) {
  Program program;
  for (const Program& part : parts) program.insert(program.end(), part.begin(), part.end());
  return program;
}

Program make_instruction(uint16_t code, int64_t operand = 0) {
  return {{code, 0, 0, static_cast<uint32_t>(operand)}};
}

// Runs `body` if the comparison `operation` of the accumulator with `operand` gives `expected_result`.
Program make_branch(uint16_t operation, uint32_t operand, const Program& body, bool expected_result = true) {
  CALLCAP_CHECK(body.size() <= UINT8_MAX);
  sock_filter jump{static_cast<uint16_t>(BPF_JMP | operation), 0, 0, operand};
  (expected_result ? jump.jf : jump.jt) = body.size();
  return concatenate_programs({{jump}, body});
}

Program load_metadata(int field) { return make_instruction(BPF_LD | BPF_ABS, SKF_AD_OFF + field); }
// `offset` counts from the index register. A load beyond the end of the frame rejects the frame. A load
// relative to SKF_NET_OFF would also reject it if the field is outside the frame's first buffer.
Program load_indexed_field(uint16_t size, int offset) { return make_instruction(size | BPF_IND, offset); }
Program add_to_index_register() {
  return concatenate_programs(
      {make_instruction(BPF_ALU | BPF_ADD | BPF_X), make_instruction(BPF_MISC | BPF_TAX)});
}
Program return_verdict(bool is_accepted) { return make_instruction(BPF_RET, is_accepted ? UINT32_MAX : 0); }

// Accepts a segment that starts with text or with a WebSocket frame of 126 bytes or more, as a SIP client's
// does whose source port happens to be excluded.
Program filter_excluded_segment() {
  return concatenate_programs({
      load_indexed_field(BPF_B, 12),
      make_instruction(BPF_ALU | BPF_RSH, 4),
      make_instruction(BPF_ALU | BPF_LSH, 2),
      add_to_index_register(),
      load_indexed_field(BPF_H, 0),
      make_branch(BPF_JEQ, 0x1703, return_verdict(false)),  // TLS application data.
      make_instruction(BPF_ALU | BPF_AND, 0xfc7f),
      make_branch(BPF_JEQ, 0x807e, return_verdict(true)),
      load_indexed_field(BPF_W, 0),
      make_branch(BPF_JSET, 0x80808080, return_verdict(false)),
      load_indexed_field(BPF_W, 4),
      make_branch(BPF_JSET, 0x80808080, return_verdict(false)),
      return_verdict(true),
  });
}

Program filter_tcp(size_t ring, const TcpPorts& ports) {
  Program program;
  for (const int port_offset : {0, 2}) {
    program = concatenate_programs({program, load_indexed_field(BPF_H, port_offset)});
    for (const std::span<const uint16_t> sip_ports :
         {std::span<const uint16_t>(kSipPorts), std::span(ports.sip_tls)}) {
      for (const uint16_t port : sip_ports)
        program = concatenate_programs(
            {program, make_branch(BPF_JEQ, port, return_verdict(ring == hook::kSignalingRing))});
    }
  }
  if (ring != hook::kUnmatchedRing) return concatenate_programs({program, return_verdict(false)});
  // An excluded port skips the remaining comparisons and the verdict.
  Program comparisons = return_verdict(true);
  for (const int port_offset : {0, 2}) {
    for (const uint16_t port : ports.excluded) comparisons = make_branch(BPF_JEQ, port, comparisons, false);
    comparisons = concatenate_programs({load_indexed_field(BPF_H, port_offset), comparisons});
  }
  return concatenate_programs({program, comparisons, filter_excluded_segment()});
}

// The accumulator has the IP protocol, and the index register the offset of the transport header.
Program filter_transport(size_t ring, const TcpPorts& tcp_ports) {
  const Program rtp_branch =
      concatenate_programs({load_indexed_field(BPF_B, 8), make_instruction(BPF_ALU | BPF_RSH, 6),
                            make_branch(BPF_JEQ, 2, return_verdict(ring == hook::kMediaRing))});
  const Program udp_branch =
      concatenate_programs({load_indexed_field(BPF_H, 4), make_branch(BPF_JGT, 8, rtp_branch)});
  return concatenate_programs({make_branch(BPF_JEQ, IPPROTO_TCP, filter_tcp(ring, tcp_ports)),
                               make_branch(BPF_JEQ, IPPROTO_UDP, udp_branch),
                               return_verdict(ring == hook::kSignalingRing)});
}

Program filter_links(std::span<const Link> links) {
  Program program = return_verdict(false);
  for (const Link& link : links) program = make_branch(BPF_JEQ, link.ifindex, program, false);
  // A loopback packet is both sent and received on its interface.
  const Program reject_egress = concatenate_programs(
      {load_metadata(SKF_AD_PKTTYPE), make_branch(BPF_JEQ, PACKET_OUTGOING, return_verdict(false))});
  for (const Link& link : links) {
    if (link.is_loopback)
      program = concatenate_programs({program, make_branch(BPF_JEQ, link.ifindex, reject_egress)});
  }
  return concatenate_programs({load_metadata(SKF_AD_IFINDEX), program});
}

}  // namespace

std::vector<sock_filter> build_socket_filter(size_t ring, std::span<const Link> links,
                                             const TcpPorts& tcp_ports) {
  constexpr uint32_t kIpv4FragmentBits = 0x3fff;
  const Program default_verdict = return_verdict(ring == hook::kSignalingRing);
  // Both leave the IP protocol in memory word 0, and the size of the IP header in the accumulator.
  const Program ipv4_header = concatenate_programs(
      {load_indexed_field(BPF_H, 6), make_branch(BPF_JSET, kIpv4FragmentBits, default_verdict),
       load_indexed_field(BPF_B, 9), make_instruction(BPF_ST), load_indexed_field(BPF_B, 0),
       make_instruction(BPF_ALU | BPF_AND, 0x0f), make_instruction(BPF_ALU | BPF_LSH, 2)});
  const Program ipv6_header = concatenate_programs(
      {load_indexed_field(BPF_B, 6), make_instruction(BPF_ST), make_instruction(BPF_LD, 40)});
  const Program transport = concatenate_programs(
      {add_to_index_register(), make_instruction(BPF_MEM), filter_transport(ring, tcp_ports)});
  const Program skip_ethernet = make_instruction(BPF_LDX, ETH_HLEN);
  return concatenate_programs(
      {filter_links(links), load_metadata(SKF_AD_HATYPE), make_branch(BPF_JEQ, ARPHRD_ETHER, skip_ethernet),
       make_branch(BPF_JEQ, ARPHRD_LOOPBACK, skip_ethernet), load_metadata(SKF_AD_PROTOCOL),
       make_branch(BPF_JEQ, ETH_P_IP, concatenate_programs({ipv4_header, transport})),
       make_branch(BPF_JEQ, ETH_P_IPV6, concatenate_programs({ipv6_header, transport})),
       make_branch(BPF_JEQ, ETH_P_ARP, return_verdict(false)),
       make_branch(BPF_JEQ, ETH_P_LLDP, return_verdict(false)), default_verdict});
}

}  // namespace callcap
