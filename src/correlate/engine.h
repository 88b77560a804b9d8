#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/byte_chain.h"
#include "base/media_filter.h"
#include "base/packet_source.h"
#include "base/table_use.h"
#include "base/topology.h"
#include "fragment/fragment.h"
#include "proto/peer.pb.h"
#include "proto/records.pb.h"
#include "signaling/link_options.h"
#include "sip_input/sip_input_options.h"
#include "slicing/emitted_fragment.h"

namespace callcap {

struct EngineOptions {
  std::string node;
  uint64_t incarnation = 0;
  Timestamp state_start = 0;  // Another incarnation may have captured the earlier packets.
  uint64_t hash_key = 0;
  std::vector<CaptureInterface> interfaces;
  LinkOptions linking;
  SipInputOptions input;
  // Bound on buffered packet bytes. Beyond it, unattributed packets are discarded first, with gaps.
  size_t memory_limit = size_t{2} << 30;
  // Bound on the memory of legs. New calls are shed before it is reached.
  size_t leg_memory_limit = SIZE_MAX;
  // If set, it takes the content of each fragment as soon as that is built, and returns its storage_key. The
  // engine then holds one fragment at a time instead of those of a slice, but the call that cuts a slice
  // blocks for the whole cut. It suits input that can wait (journal/split-io.md). Checkpoints omit it.
  std::function<uint64_t(const SerializedFragment&)> store_fragment;
  // If false, undecided packets stay in memory and are never emitted. Checkpoints omit it.
  bool stores_withheld_packets = true;
  // If false, a node of the topology that has sent no update is assumed to have no binding. Checkpoints omit
  // it.
  bool expects_site_peers = true;
};

struct AddressedPeerUpdate {
  std::string destination;
  pb::PeerUpdate update;
  // If not 0, the update may wait for a later one until the engine reaches this time, and may be bundled.
  Timestamp send_time = 0;
};

struct EngineOutput {
  std::vector<AddressedPeerUpdate> peer_updates;
  std::vector<FilterUpdate> filter_updates;
  std::vector<pb::Record> records;
  std::vector<EmittedFragment> fragments;
  // Losses that the engine could not confine to particular calls, for the node's coverage.
  std::vector<pb::Loss> losses;
  // This and earlier outputs hold a fragment, gap record or loss for every packet of a call before this time.
  Timestamp complete_until = 0;
  // If not 0, the engine has found that its state can lack calls which started before this time.
  Timestamp state_start = 0;
};

// The earlier output has every packet of one call before `end`.
struct CallTail {
  Timestamp end = 0;
  std::vector<pb::Record> records;  // Of its streams. The engine has yet to emit them.
};

struct EngineStatistics {
  uint64_t observation_count = 0;
  uint64_t observed_byte_count = 0;
  uint64_t malformed_packet_count = 0;
  uint64_t undecoded_packet_count = 0;  // In an encrypted or unknown tunnel or link layer.
  uint64_t discarded_packet_count = 0;
  uint64_t ambiguous_packet_count = 0;
  uint64_t unaccounted_packet_count = 0;  // See PacketLedger. Any is a defect.
  uint64_t admitted_call_count = 0;
  uint64_t shed_call_count = 0;
  uint64_t unlinked_leg_count = 0;
  uint64_t active_call_count = 0;
  uint64_t leg_count = 0;  // Also of calls that are idle or have just ended.
  SipInputStatistics input;
  TableUse fullest_table;
  uint64_t signaling_overflow_count = 0;  // Of the losses that a full signaling table has caused.
  uint64_t active_stream_count = 0;
  uint64_t unbound_stream_count = 0;  // See AddressTable.
  uint64_t buffered_byte_count = 0;
  uint64_t call_byte_count = 0;       // The part of `buffered_byte_count` that is matched or deferred.
  uint64_t local_binding_count = 0;   // Of media addresses on this node.
  uint64_t skipped_packet_count = 0;  // Of calls that are refused early. They are not logged.
};

// Correlates the packets of one node. It is a deterministic state machine without I/O or clock, shared by
// live capture, log recovery, `callcap split` and the simulation. One thread uses it at a time.
class Engine {
 public:
  Engine(EngineOptions options, const std::shared_ptr<const Topology>& topology);
  ~Engine();

  // Replaces the addresses that nodes have registered. The change is logged.
  void set_topology(const std::shared_ptr<const Topology>& topology);
  // Replaces linking, input and both memory limits. The change is logged.
  void update_options(const EngineOptions& options);
  // Returns the index of `interface`, and appends it to the interface list if it is new.
  uint16_t add_interface(const CaptureInterface& interface);

  // Inputs. Observation times never decrease.
  void add_observations(std::span<const Observation> observations);
  void add_peer_update(const pb::PeerUpdate& update);
  void add_capture_loss(const CaptureLoss& loss);
  void add_decryption_failure(const DecryptionFailure& failure);
  // Admits a new call if its priority (a keyed hash of its root Call-ID, in [0, 1)) is below `level` and
  // fewer than `call_limit` calls are active. Other new calls are shed with `reason`. If `refuses_early`,
  // such a call gets no leg and no bindings, and its messages are not logged.
  void set_admission(double level, uint64_t call_limit, std::string_view reason, bool refuses_early = false);
  // Sets which facts of new calls reach FragmentOrigin::recording on all their nodes. The change is logged.
  void set_selector_filter(const SelectorFilter& filter);
  // States that no other sniffer, or none of some other site, is reachable at present. Repeat it every few
  // seconds while that holds.
  void report_isolation();
  // `offset` is the machine's wall clock minus the time of observations. A small change has no effect.
  void set_clock_offset(Duration offset);
  // Promises that no later observation is earlier than `time`.
  void advance_time(Timestamp time);
  // Emits everything that is buffered, because no input follows. Legs in progress are not ended.
  void finish_input();

  EngineOutput take_output();
  EngineStatistics get_statistics() const;
  // As Tracker::has_unpublished_leg.
  bool has_unpublished_leg(uint64_t call_id_hash) const;
  // Returns nothing unless the call with `legs` has ended cleanly on this node, and all its packets are cut.
  // `call_range` excludes the earlier and later calls with those legs.
  // Call it directly after take_output. It changes no state and no later output, so it is not logged.
  std::optional<CallTail> copy_call_tail(std::span<const LegId> legs, TimeRange call_range) const;

  // Returns the compact encoding of all inputs since the previous call, as pieces to concatenate. A new
  // engine retains nothing for it until the first call, so call it once before the first checkpoint.
  std::vector<SharedBytes> take_log_batch();
  // Applies the inputs of a batch again, with the same outputs.
  Status replay_log_batch(const SharedBytes& batch);

  // Serializes the options, the topology and all state except the buffered packets that have an owner. Call
  // it directly after advance_time(start of a slice) and take_log_batch. The restored engine emits that slice
  // and all later ones in full.
  SharedBytes save_checkpoint() const { return take_snapshot()().concatenate_pieces(); }
  // Does the part of save_checkpoint that reads the engine. The engine can take input during the rest.
  DeferredBytes take_snapshot() const;
  static StatusOr<std::unique_ptr<Engine>> restore_checkpoint(std::string_view checkpoint);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace callcap
