#include "codec/text_dictionary.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

namespace callcap::codec {
namespace {

using std::string_view_literals::operator""sv;

// In each text, the most frequent strings are last, where offsets are shortest.

// The raw-content dictionary of block formats 1 and 2.
constexpr std::string_view kVersion1Text =
    "CRCX MDCX DLCX  MGCP 1.0\r\nC: \r\nI: \r\nM: sendrecv\r\nL: p:20, a:PCMU\r\n"
    "PRACK sip:UPDATE sip:REFER sip:NOTIFY sip:INFO sip:CANCEL sip:"
    "SIP/2.0 302 Moved Temporarily\r\nSIP/2.0 401 Unauthorized\r\nSIP/2.0 403 Forbidden\r\n"
    "SIP/2.0 404 Not Found\r\nSIP/2.0 407 Proxy Authentication Required\r\nSIP/2.0 408 Request Timeout\r\n"
    "SIP/2.0 480 Temporarily Unavailable\r\nSIP/2.0 486 Busy Here\r\nSIP/2.0 487 Request Terminated\r\n"
    "SIP/2.0 503 Service Unavailable\r\nSIP/2.0 202 Accepted\r\nRetry-After: "
    "\r\nProxy-Authenticate: Digest realm=\"\", nonce=\"\", qop=\"auth\", algorithm=MD5"
    "\r\nProxy-Authorization: Digest username=\"\", uri=\"sip:\", response=\"\", cnonce=\"\", nc=00000001"
    "\r\nRefer-To: <sip:\r\nReferred-By: <sip:\r\nReplaces: ;to-tag=;from-tag=\r\nEvent: refer"
    "\r\nSubscription-State: active;expires=\r\nRequire: 100rel\r\nRSeq: \r\nRAck: \r\nDiversion: <sip:"
    "\r\nP-Charging-Vector: icid-value=;icid-generated-at=\r\nSession-ID: ;remote=\r\nX-CID: "
    "\r\nRemote-Party-ID: ;party=calling;screen=yes;privacy=off\r\nP-Asserted-Identity: <sip:+;user=phone>"
    "\r\nSession-Expires: 1800;refresher=uac\r\nMin-SE: 90\r\nAllow-Events: talk, hold, conference"
    "\r\nReason: Q.850;cause=16;text=\"Normal call clearing\"\r\nAccept: application/sdp"
    "\r\nContent-Disposition: session\r\nUser-Agent: Asterisk PBX FreeSWITCH\r\nServer: kamailio OpenSIPS "
    "(x86_64/linux))\r\nSupported: replaces, timer, 100rel, path"
    "\r\nAllow: INVITE, ACK, CANCEL, BYE, OPTIONS, INFO, UPDATE, PRACK, REFER, SUBSCRIBE, NOTIFY, MESSAGE"
    " d7:createdi10:created_usi11:last signali4:SSRCd4:tagsd6:mediasld5:indexi1e4:type5:audio8:protocol"
    "7:RTP/AVP7:streamsld10:local porti13:local address6:family4:IPv48:endpointd7:address4:porti"
    "19:advertised endpointd11:last packeti5:statsd7:packetsi5:bytesi6:errorsi0ee6:totalsd3:RTPd4:RTCPd"
    " d8:supportsl10:load limite3:sdp5:flagsl13:trust-addresse7:replacel6:origin18:session-connectione"
    "9:directionl8:external8:internale3:ICE6:remove7:call-id13:received-froml3:IP48:from-tag6:to-tag"
    "10:via-branch7:command5:offere7:command6:answere7:command6:deletee d3:sdp6:result2:oke"
    "\r\nm=video \r\na=rtpmap:96 H264/90000\r\nm=image  udptl t38\r\na=T38FaxVersion:0\r\na=ice-ufrag:"
    "\r\na=ice-pwd:\r\na=candidate: typ host\r\na=fingerprint:sha-256 \r\na=setup:actpass\r\na=rtcp-mux"
    " RTP/SAVP \r\na=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:\r\na=sendonly\r\na=recvonly\r\na=inactive"
    "\r\na=rtpmap:9 G722/8000\r\na=rtpmap:111 opus/48000/2\r\na=maxptime:"
    "SIP/2.0 100 Trying\r\nSIP/2.0 180 Ringing\r\nSIP/2.0 183 Session Progress\r\nSIP/2.0 200 OK\r\n"
    "Via: SIP/2.0/TCP ;transport=tcp;transport=udp>ACK sip:BYE sip:"
    "INVITE sip:+:5060 SIP/2.0\r\nVia: SIP/2.0/UDP ;received=;rport=5060;branch=z9hG4bK\r\nRoute: <sip:"
    ";lr>\r\nRecord-Route: <sip:;r2=on;lr=on;ftag=\r\nMax-Forwards: 70\r\nFrom: <sip:>;tag=\r\nTo: <sip:"
    "\r\nCall-ID: \r\nCSeq: 1 INVITE\r\nContact: <sip:\r\nContent-Length: 0\r\n\r\n"
    "\r\nContent-Type: application/sdp\r\nContent-Length: \r\n\r\nv=0\r\no=- 1 IN IP4 \r\ns=-\r\nc=IN IP4 "
    "\r\nt=0 0\r\nm=audio  RTP/AVP 0 8 18 101\r\na=rtpmap:0 PCMU/8000\r\na=rtpmap:8 PCMA/8000"
    "\r\na=rtpmap:18 G729/8000\r\na=fmtp:18 annexb=no\r\na=rtpmap:101 telephone-event/8000"
    "\r\na=fmtp:101 0-16\r\na=ptime:20\r\na=sendrecv\r\na=rtcp:"
    "gatewayproxyrelaybond0\x04"
    "eth0\x01\x04"
    "eth1\x01"
    // RTCP report and source description headers, and the start of IPv4 and UDP headers.
    "\x81\xc9\x00\x07\x81\xca\x00\x81\xc8\x00\x0c"
    "\x08\x00\x45\xb8\x00\x00\x00\x00\x40\x00\x40\x11\x00\x00"
    "\x08\x00\x45\x00\x00\x00\x00\x00\x40\x00\x40\x11\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"sv;

// Whole header lines and sequences of them, which replace several short matches.
constexpr std::string_view kSignalingText =
    // A PASSporT header of RFC 8588, in base64.
    "\r\nIdentity: eyJhbGciOiJFUzI1NiIsInBwdCI6InNoYWtlbiIsInR5cCI6InBhc3Nwb3J0IiwieDV1IjoiaHR0cHM6Ly9"
    ".eyJhdHRlc3QiOiJBIiwiZGVzdCI6eyJ0biI6WyIx;info=<https://"
    ">;alg=ES256;ppt=shaken;verstat=TN-Validation-Passed"
    "\r\nHistory-Info: <sip:>;index=1\r\nP-Early-Media: supported\r\nPrivacy: none\r\nP-Preferred-Identity: "
    "<tel:+"
    "\r\nP-Access-Network-Info: 3GPP-E-UTRAN-FDD;utran-cell-id-3gpp=;orig-ioi=.3gppnetwork.org;phone-context="
    "\r\nAuthorization: Digest \r\nWWW-Authenticate: Digest \r\nExpires: \r\nDate:  GMT\r\nWarning: 399 "
    "\r\nContent-Type: application/dtmf-relay\r\nSignal=\r\nDuration=message/sipfrag;version=2.0"
    "\r\na=rtpmap:96 AMR-WB/16000\r\na=rtpmap:97 AMR/8000\r\na=fmtp:97 octet-align=1;mode-change-capability=2"
    "\r\nb=AS:\r\na=curr:qos local none\r\na=des:qos mandatory local sendrecv\r\na=silenceSupp:off - - - -"
    "\r\na=rtpmap:3 GSM/8000\r\na=rtpmap:13 CN/8000\r\na=ssrc: cname:\r\na=maxptime:150\r\n"
    "\r\nAllow: INVITE,ACK,CANCEL,BYE,OPTIONS,INFO,UPDATE,PRACK,REFER,NOTIFY,SUBSCRIBE,MESSAGE"
    "\r\nAllow: INVITE, ACK, BYE, CANCEL, OPTIONS, PRACK, UPDATE, REFER, NOTIFY, INFO, REGISTER, PUBLISH"
    "\r\nSupported: 100rel, replaces, timer\r\nUser-Agent: \r\nServer: kamailio (5. (x86_64/linux))"
    "SIP/2.0 100 trying -- your call is important to us\r\nVia: SIP/2.0/UDP "
    "\r\nCSeq: 1 CANCEL\r\nContent-Length: 0\r\n\r\n\r\nCSeq: 1 ACK\r\nContent-Length: 0\r\n\r\n"
    "\r\nCSeq: 2 BYE\r\nContent-Length: 0\r\n\r\n\r\nCSeq: 1 INVITE\r\nContent-Length: 0\r\n\r\n"
    "SIP/2.0 183 Session Progress\r\nVia: SIP/2.0/UDP SIP/2.0 180 Ringing\r\nVia: SIP/2.0/UDP "
    "SIP/2.0 100 Trying\r\nVia: SIP/2.0/UDP SIP/2.0 200 OK\r\nVia: SIP/2.0/UDP "
    ":5060 SIP/2.0\r\nVia: SIP/2.0/UDP :5060;branch=z9hG4bK\r\nMax-Forwards: 69\r\nFrom: <sip:+"
    ":5060;lr;ftag=>\r\nMax-Forwards: 70\r\nFrom: <sip:+\r\nTo: <sip:+\r\nCSeq: 1 INVITE\r\nContact: <sip:+"
    " d8:supportsl10:load limite7:call-id\r\n7:replacel6:origin18:session-connectione13:received-froml3:IP41"
    "\r\n6:result2:oke\r\ns=-\r\nc=IN IP4 \r\nt=0 0\r\nm=audio "
    " RTP/AVP 0 8 101\r\na=rtpmap:0 PCMU/8000\r\na=rtpmap:8 PCMA/8000\r\na=rtpmap:101 telephone-event/8000"
    "\r\na=fmtp:101 0-15\r\na=ptime:20\r\na=sendrecv\r\n"
    // Normalized UDP headers between ports 5060, with valid and offloaded checksums.
    "\x13\xc4\x13\xc4\0\0\0\x01INVITE sip:+\x13\xc4\x13\xc4\0\0\0\x02SIP/2.0 "sv;

// Parts of the metadata and of RTCP frames, which nearly every block has.
constexpr std::string_view kMediaText =
    "gatewayproxy\x05"
    "bond0\x06"
    "access\x04"
    "core\x04"
    "eth1\x04"
    "eth0\x06"
    "relay"
    "\x86\xdd\x60\0\0\0\0\0\x11\x40\x81\xc9\0\x07\x81\xca\0\x06"
    // Normalized IPv4 headers, and the end of a UDP header before a sender report.
    "\0\0\0\x02\x81\xc8\0\x0c\0\0\0\x01\x81\xc8\0\x0c\x40\0\x40\x11\0\x01"
    // The end of the descriptor of a verbatim track, by direction.
    "\x01\x01\0\0\0\x01\0\x01\x02\0\0\0\x01\0\x01\x01\0\0\0\0\0\x01\x01\x02\0\0\0\0\0\x01"
    // The fixed parts of the descriptor of an RTP track with 250 packets.
    "\x08\0\x45\xb8\0\0\0\0\x40\0\x40\x11\0\0\x08\0\x45\0\0\0\0\0\x40\0\x40\x11\0\0\x01\x01\x36\x01\x02\x36"
    "\0\0\0\0\0\0\0\0\0\0\0\0\x0e\0\0\0\xfa\x01"sv;

// The header of each dictionary, with its ID and entropy tables, from bench/codec/fit_text_tables.cpp.
constexpr std::string_view kHexHeaders[] = {
    "",
    "37a430ec010000005110108919a5030eac950e76be78b4a1915720c337c222c71138694d5ee81d36be8f7eeb6d501950e470"
    "b2ebfb236aff65712150577eb58b6157a3c241ffdb7d5332bc45e911575a90c42e39687cd4c896296304181c2409dccc5500"
    "000004e00ad390c8c9c7f3603030c4a23c00000000000300000000000000d4304604000000e4278d499432201493422918c5"
    "405a6930008001000000010000000400000008000000",
    "37a430ec02000000501028ee386d807478480140e85e3bc417b41e064e8821f28493bee8aaf872a4ccd73a88571cb1590c74"
    "0c259b1039f615338f0014c5708621dbdddddd7bcf8efd82a8e036057eb4479abaab2fea1b6d196304180c1288492553f94e"
    "0d00042008cf0a870b87c46423892c160983e13008042886611008a228866130c4614641c52c13000054ce6c96a12c067114"
    "46b110219219a02900000000010000000400000008000000",
};

}  // namespace

TextDictionaryId select_text_dictionary(ByteView content) {
  return as_text(content).find("SIP/2.0") == std::string_view::npos ? kMediaDictionaryId
                                                                    : kSignalingDictionaryId;
}

std::string get_dictionary_text(TextDictionaryId id) {
  if (id == kSignalingDictionaryId)
    return std::string(kVersion1Text).append(kSignalingText).append(kMediaText);
  return std::string(id == kMediaDictionaryId ? kMediaText : kVersion1Text);
}

std::string make_text_dictionary(TextDictionaryId id) {
  return absl::HexStringToBytes(std::string(kHexHeaders[id])) + get_dictionary_text(id);
}

}  // namespace callcap::codec
