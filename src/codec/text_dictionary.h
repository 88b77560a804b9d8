#pragma once

#include <string_view>

namespace callcap::codec {

using std::string_view_literals::operator""sv;

// The raw-content zstd dictionary of the text section. It is part of the block format. The most frequent
// strings are last, where offsets are shortest.
inline constexpr std::string_view kTextDictionary =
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

}  // namespace callcap::codec
