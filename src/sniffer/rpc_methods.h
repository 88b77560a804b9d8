#pragma once

#include "proto/common.pb.h"
#include "proto/sniffer.pb.h"
#include "runtime/network.h"

namespace callcap {

inline constexpr RpcMethod<WithAttachments<pb::MirrorWriteRequest>, pb::MirrorWriteResponse> kWriteMirror{
    "mirror.write", RpcDelivery::kDeferredResponse};
inline constexpr RpcMethod<pb::LogTailRequest, pb::LogTail> kGetLogTail{"mirror.get_tail"};
inline constexpr RpcMethod<pb::MirrorReadRequest, WithAttachments<pb::Empty>> kReadMirror{"mirror.read"};
inline constexpr RpcMethod<pb::CopyActionRequest, pb::CopyActionResponse> kGetCopyAction{
    "sniffer.get_copy_action"};
inline constexpr RpcMethod<pb::PendingCallRequest, pb::PendingCallResponse> kFindPendingCall{
    "sniffer.find_pending_call", RpcDelivery::kDeferred};
inline constexpr RpcMethod<pb::CompletionRequest, pb::CompletionResponse> kCompleteCall{
    "sniffer.complete_call"};
inline constexpr RpcMethod<pb::PeerDeliveryRequest, pb::Empty> kDeliverPeerUpdates{"sniffer.deliver_updates",
                                                                                   RpcDelivery::kDeferred};

}  // namespace callcap
