#include "store/encoder_planner.h"

#include "store/schedule.h"

namespace callcap {
namespace {

// Two deferred messages.
constexpr Duration kQueryRoundTrip = 300 * kMillisecond;
// Longer than any wait for the response, so that a late peer is not suspected.
constexpr Duration kQueryTimeout = 5 * kSecond;

// In a fleet, nearly every call of a node has another peer. With more peers than this, a node reuses their
// answers for up to kMaxReusedSliceCount slices, and bundles its queries for encoders.
constexpr size_t kMaxDirectPeerCount = 8;
constexpr int64_t kMaxReusedSliceCount = 12;

// A node with more peers, or else with more tracks, has payloads that the others lack. `weight` is at
// least 1.
constexpr uint32_t make_rank(size_t peer_count, size_t weight) {
  return std::min<size_t>(peer_count, UINT8_MAX) << 8 | std::min<size_t>(weight, UINT8_MAX);
}

// Of a peer that reports no rank. One that may encode is below a relay, and above a gateway.
constexpr uint32_t assume_rank(bool may_encode) { return make_rank(1, may_encode ? 4 : 1); }

bool can_share_encoder(const ClusterView& view, const std::string& local_node, const std::string& node) {
  return node != local_node && view.find_node(node) && view.get_site(node) == view.get_site(local_node);
}

}  // namespace

uint32_t EncoderPlanner::Plan::get_rank(const Call& call) const {
  if (call.rtp_track_count == 0) return 0;
  return make_rank(call.peers.size(), 1 + (can_encode ? call.rtp_track_count : 0));
}

void EncoderPlanner::Plan::advance_stage(Stage next) {
  stage = next;
  stage_changed.notify_all();
}

Task<bool> EncoderPlanner::Plan::wait_for_stage(Stage expected, Duration timeout) {
  return stage_changed.wait_until([this, expected] { return stage >= expected; }, timeout);
}

EncoderPlanner::EncoderPlanner(NodeContext& context, const NodeBackoff& backoff)
    : context_(context), backoff_(backoff), plan_added_(context.loop) {
  register_rpc(context.network, kGetPlan,
               [this](pb::PlanRequest request) { return answer_query(std::move(request)); });
}

std::shared_ptr<EncoderPlanner::Plan> EncoderPlanner::get_plan(int64_t slice) {
  if (const auto entry = plans_.find(slice); entry != plans_.end()) return entry->second;
  std::erase_if(plans_, [&](const auto& entry) { return std::abs(entry.first - slice) > 1; });
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  const bool is_in_pool = std::ranges::count(view->get_store_pool(context_.name).get_nodes(),
                                             view->find_node(context_.name)) != 0;
  auto plan = plans_[slice] =
      std::make_shared<Plan>(Plan{.slice = slice,
                                  .can_encode = is_in_pool && backoff_.is_healthy(context_.name),
                                  .stage_changed = Condition(context_.loop)});
  context_.loop.spawn_task(complete_plan(plan));
  return plan;
}

std::vector<std::string> EncoderPlanner::find_peers(std::span<const RtpRoute> routes, int64_t slice) const {
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  std::vector<std::string> peers(routes.size());
  for (size_t index = 0; index < routes.size(); ++index) {
    for (const IpAddress& address : routes[index].addresses) {
      const AddressOwner* owner = view->get_topology()->find_owner(address, get_slice_start(slice + 1));
      if (owner && can_share_encoder(*view, context_.name, owner->node)) peers[index] = owner->node;
    }
  }
  return peers;
}

Task<EncoderPlanner::Placement> EncoderPlanner::place_fragment(uint64_t placement_key, int64_t slice,
                                                               FragmentOrigin origin) {
  const std::vector<std::string> peers = find_peers(origin.rtp_routes, slice);
  const std::shared_ptr<Plan> plan = get_plan(slice);
  if (plan->stage == Plan::Stage::kCollecting) {
    Call& call = plan->calls[placement_key];
    for (const std::string& node : origin.media_nodes) {
      if (can_share_encoder(*context_.membership.get_view(), context_.name, node))
        call.media_nodes.insert(node);
    }
    call.has_srtp_keys |= !origin.srtp_keys.empty();
    call.rtp_track_count += peers.size();
    for (const std::string& peer : peers) {
      if (!peer.empty()) call.peers.insert(peer);
    }
  }
  if (plan->stage != Plan::Stage::kComplete)
    co_await Suspend{[&](std::coroutine_handle<> handle) { plan->placements.push_back(handle); }};
  Placement placement;
  const auto call = plan->calls.find(placement_key);
  if (call == plan->calls.end()) co_return placement;
  placement.encoder = call->second.encoder;
  placement.lacks_rtp = peers.empty() && call->second.rtp_track_count == 0 && call->second.remote_rank == 0 &&
                        !call->second.has_srtp_keys;
  for (size_t index = 0; index < peers.size(); ++index) {
    if (!peers[index].empty() && peers[index] == call->second.parent)
      placement.peer_track_keys.push_back(origin.rtp_routes[index].track_key);
  }
  co_return placement;
}

Task<> EncoderPlanner::complete_plan(std::shared_ptr<Plan> plan) {
  co_await sleep_for(context_.loop, 0);
  plan->advance_stage(Plan::Stage::kRanked);
  plan_added_.notify_all();
  KeysByPeer keys;
  for (const auto& [key, call] : plan->calls) {
    for (const std::string& peer : call.peers) keys[peer].push_back(key);
  }
  co_await collect_ranks(*plan, keys);
  choose_parents(*plan, keys);
  plan->advance_stage(Plan::Stage::kParentsChosen);

  keys.clear();
  for (const auto& [key, call] : plan->calls) {
    if (call.may_parent_follow) keys[call.parent].push_back(key);
    if (call.rtp_track_count > 0) continue;
    for (const std::string& node : call.media_nodes) keys[node].push_back(key);
  }
  const Responses responses = co_await query_peers(plan->slice, keys, /*needs_encoders=*/true);
  for (const auto& [node, response] : responses) {
    for (int index = 0; index < response.encoders_size(); ++index) {
      Call& call = plan->calls.at(keys[node][index]);
      // The media node may not see the keys itself, and is the likeliest encoder of later slices.
      if (call.has_srtp_keys && call.remote_rank == 0 && response.can_encode()) call.encoder = node;
      if (response.ranks(index) <= call.remote_rank) continue;
      call.encoder = response.encoders(index);
      call.remote_rank = response.ranks(index);
    }
  }
  plan->advance_stage(Plan::Stage::kComplete);
  for (const std::coroutine_handle<> handle : std::exchange(plan->placements, {})) handle.resume();
}

Task<> EncoderPlanner::collect_ranks(Plan& plan, KeysByPeer keys) {
  if (keys.size() > kMaxDirectPeerCount) {
    std::erase_if(keys, [&](const auto& entry) {
      const PeerRanks* ranks = find_unchanged_ranks(plan, entry.first, entry.second);
      if (ranks) plan.peer_ranks[entry.first] = *ranks;
      return ranks != nullptr;
    });
  }
  for (const auto& [peer, response] : co_await query_peers(plan.slice, keys, /*needs_encoders=*/false)) {
    PeerRanks& ranks = plan.peer_ranks[peer] = {plan.slice, response.can_encode()};
    for (int index = 0; index < response.ranks_size(); ++index)
      ranks.ranks[keys[peer][index]] = response.ranks(index);
  }
}

// A change of a call's streams on one node nearly always changes the rank of the next node too.
const EncoderPlanner::PeerRanks* EncoderPlanner::find_unchanged_ranks(const Plan& plan,
                                                                      const std::string& peer,
                                                                      std::span<const uint64_t> keys) const {
  const auto entry = plans_.find(plan.slice - 1);
  if (entry == plans_.end() || context_.peers.is_suspected(peer)) return nullptr;
  const Plan& previous = *entry->second;
  const auto answer = previous.peer_ranks.find(peer);
  if (answer == previous.peer_ranks.end() || plan.slice - answer->second.slice > kMaxReusedSliceCount)
    return nullptr;
  const auto is_unchanged = [&](uint64_t key) {
    const auto rank = answer->second.ranks.find(key);
    const auto call = previous.calls.find(key);
    return rank != answer->second.ranks.end() && rank->second != 0 && call != previous.calls.end() &&
           previous.get_rank(call->second) == plan.get_rank(plan.calls.at(key));
  };
  return std::ranges::all_of(keys, is_unchanged) ? &answer->second : nullptr;
}

void EncoderPlanner::choose_parents(Plan& plan, const KeysByPeer& keys) const {
  // The hash divides the calls evenly between nodes of equal rank.
  absl::flat_hash_map<uint64_t, std::pair<uint32_t, uint64_t>> best_scores;
  for (auto& [key, call] : plan.calls) {
    best_scores[key] = {plan.get_rank(call), hash_text(context_.name, key)};
    if (call.rtp_track_count > 0 && plan.can_encode) call.encoder = context_.name;
  }
  for (const auto& [peer, peer_keys] : keys) {
    const auto answer = plan.peer_ranks.find(peer);
    const bool has_answered = answer != plan.peer_ranks.end();
    const bool can_encode = has_answered && answer->second.can_encode;
    for (const uint64_t key : peer_keys) {
      const uint32_t rank = has_answered ? answer->second.ranks.at(key) : 0;
      const std::pair score(rank != 0 ? rank : assume_rank(can_encode || !has_answered),
                            hash_text(peer, key));
      if (score < best_scores[key]) continue;
      best_scores[key] = score;
      Call& call = plan.calls.at(key);
      call.parent = rank != 0 ? peer : "";
      call.may_parent_follow = rank >= make_rank(2, 0);
      call.encoder = can_encode ? peer : "";
    }
  }
}

Task<EncoderPlanner::Responses> EncoderPlanner::query_peers(int64_t slice, const KeysByPeer& keys,
                                                            bool needs_encoders) {
  TaskGroup<IndexedResult<StatusOr<pb::PlanResponse>>> queries(context_.loop);
  std::vector<std::string> peers;
  for (const auto& [peer, peer_keys] : keys) {
    if (context_.peers.is_suspected(peer)) continue;
    pb::PlanRequest request;
    request.set_slice(slice);
    request.mutable_placement_keys()->Assign(peer_keys.begin(), peer_keys.end());
    request.set_needs_encoders(needs_encoders);
    // A bundle is answered as a whole, so a query for ranks would wait for one that waits for it.
    queries.add_task(attach_index(
        peers.size(), needs_encoders && keys.size() > kMaxDirectPeerCount
                          ? context_.peers.call_bundled_rpc(peer, peer, kGetPlan, request, kQueryTimeout)
                          : context_.peers.call_rpc(peer, kGetPlan, request, kQueryTimeout)));
    peers.push_back(peer);
  }
  const Duration remaining = get_slice_start(slice + 1) + kPlanDeadline - context_.clock.get_time();
  const Timestamp deadline = context_.loop.get_monotonic_time() +
                             std::clamp<Duration>(remaining, 0, kPlanDeadline) +
                             (needs_encoders ? 2 : 1) * kQueryRoundTrip;
  Responses responses;
  while (auto query = co_await queries.take_next(
             std::max<Duration>(0, deadline - context_.loop.get_monotonic_time()))) {
    if (!query->result.ok()) continue;
    const int key_count = keys.at(peers[query->index]).size();
    if (query->result->ranks_size() == key_count && query->result->encoders_size() <= key_count)
      responses[peers[query->index]] = *std::move(query->result);
  }
  co_return responses;
}

Task<StatusOr<pb::PlanResponse>> EncoderPlanner::answer_query(pb::PlanRequest request) {
  const Timestamp now = context_.clock.get_time();
  const int64_t slice = std::clamp<int64_t>(request.slice(), 0, get_slice(now));
  const auto is_ranked = [&] {
    return plans_.contains(slice) && plans_[slice]->stage >= Plan::Stage::kRanked;
  };
  const Duration timeout = std::min(get_slice_start(slice + 1) + kPlanDeadline - now, kPlanDeadline);
  // A node that is late most likely repeats its previous plan.
  const auto entry = plans_.find(co_await plan_added_.wait_until(is_ranked, timeout) ? slice : slice - 1);
  if (entry == plans_.end()) co_return absl::NotFoundError("the node has no recent fragments");
  const std::shared_ptr<Plan> plan = entry->second;
  const bool has_encoders =
      request.needs_encoders() && co_await plan->wait_for_stage(Plan::Stage::kParentsChosen, kPlanDeadline);
  pb::PlanResponse response;
  response.set_can_encode(plan->can_encode);
  for (const uint64_t key : request.placement_keys()) {
    const auto call = plan->calls.find(key);
    uint32_t rank = call != plan->calls.end() ? plan->get_rank(call->second) : 0;
    if (has_encoders) {
      const std::string& own_choice = plan->can_encode ? context_.name : "";
      response.add_encoders(rank != 0 ? call->second.encoder : own_choice);
      // The RTP of the call may have started since the previous plan.
      if (rank == 0 && plan->slice != slice) rank = make_rank(0, 1);
    }
    response.add_ranks(rank);
  }
  co_return response;
}

}  // namespace callcap
