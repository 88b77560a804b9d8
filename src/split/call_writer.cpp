#include "split/call_writer.h"

#include <fcntl.h>

#include "base/files.h"
#include "dump/dump_writer.h"
#include "manifest/manifest.h"
#include "manifest/manifest_json.h"
#include "records/gap_reason.h"
#include "split/aligned_writer.h"

namespace callcap {

void CallWriter::queue_group(CallGroup group, const CoverageTable& coverage, TimeRange input_range) {
  QueuedGroup& queued = queue_.emplace_back(std::move(group.fragments));
  for (pb::Manifest& manifest : build_input_manifests(group.records, coverage, input_range)) {
    const bool is_shed = std::ranges::count(manifest.gaps(), get_gap_reason_name(GapReason::kShed),
                                            &pb::ManifestGap::reason) != 0;
    if ((manifest.packet_count() == 0 && !is_shed) || !is_selected(manifest)) continue;
    // A dialog that continues long after its end must not overwrite its own dump.
    const std::string original_id = manifest.id();
    for (int part = 2; !written_id_hashes_.insert(hash_text(manifest.id())).second; ++part) {
      manifest.set_id(original_id + "-" + std::to_string(part));
    }
    queued.manifests.push_back(std::move(manifest));
  }
  std::packaged_task<Status()> task([this, &queued]() -> Status {
    for (const pb::Manifest& manifest : queued.manifests)
      RETURN_IF_ERROR(write_call(manifest, queued.fragments));
    return absl::OkStatus();
  });
  queued.result = task.get_future();
  threads_.post_job(std::move(task));
}

Status CallWriter::finish_group() {
  QueuedGroup& queued = queue_.front();
  RETURN_IF_ERROR(queued.result.get());
  for (const pb::Manifest& manifest : queued.manifests) {
    ++report_.call_count;
    report_.incomplete_call_count += !manifest.gaps().empty();
    report_.written_packet_count += manifest.packet_count();
  }
  for (const auto& [slice, fragment] : queued.fragments) spill_file_.free_fragment(fragment);
  queue_.pop_front();
  return absl::OkStatus();
}

bool CallWriter::is_selected(const pb::Manifest& manifest) const {
  const auto has_call_id = [&](const pb::ManifestLeg& leg) {
    return leg.state().call_id() == options_.call_id ||
           leg.id().call_id_hash() == hash_call_id(options_.call_id, kSplitHashKey);
  };
  return options_.call_id.empty() || manifest.id() == options_.call_id ||
         std::ranges::any_of(manifest.legs(), has_call_id);
}

Status CallWriter::write_call(const pb::Manifest& manifest, const CallGroup::Fragments& fragments) const {
  const std::string stem = options_.output_directory / manifest.id();
  const std::string dump_path = stem + ".pcapng";
  const std::string manifest_path = stem + ".json";
  Status status = write_dump(manifest, fragments, dump_path);
  if (status.ok()) status = write_text_file(manifest_path, format_manifest_json(manifest));
  if (!status.ok()) {
    unlink(dump_path.c_str());
    unlink(manifest_path.c_str());
  }
  return status;
}

Status CallWriter::write_dump(const pb::Manifest& manifest, const CallGroup::Fragments& spilled,
                              const std::string& path) const {
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_system_error(errno, "cannot create " + path);
  AlignedWriter output(std::move(file), path);
  DumpWriter writer(manifest,
                    {.derives_hep_copies = options_.derives_hep_copies || !options_.tls_key_logs.empty()},
                    [&](ByteView bytes) { return output.append_bytes(bytes); });
  for (auto entry = spilled.begin(); entry != spilled.end();) {
    std::vector<Fragment> fragments;
    for (const auto end = spilled.upper_bound(entry->first); entry != end; ++entry) {
      ASSIGN_OR_RETURN(fragments.emplace_back(), spill_file_.read_fragment(entry->second));
    }
    RETURN_IF_ERROR(writer.add_slice(std::move(fragments)));
  }
  RETURN_IF_ERROR(writer.finish_dump());
  return output.flush_buffer();
}

}  // namespace callcap
