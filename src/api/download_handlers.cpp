#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "api/call_reader.h"
#include "api/handlers.h"
#include "api/omitted_media.h"
#include "api/related_calls.h"
#include "base/time_units.h"
#include "dump/dtmf_lister.h"
#include "dump/dump_writer.h"
#include "dump/key_masker.h"
#include "dump/ladder_builder.h"
#include "dump/printable_text.h"
#include "dump/wav_writer.h"
#include "manifest/media_expiry.h"
#include "records/gap_reason.h"

namespace callcap {
namespace {

constexpr Duration kSlowStartDuration = 500 * kMillisecond;
constexpr Duration kSlowReadDuration = 5 * kSecond;

// The packets of one call on their way to one client. Holds a reservation of the download budget.
class Download {
 public:
  // Returns once the request is in the audit log and the first slice is read, so that most failures are
  // reported with a status and a message. `writer_size` is the memory that the consumer of the slices needs.
  static StatusOr<std::shared_ptr<Download>> start_download(const ApiRequest& request,
                                                            std::string_view action, pb::Manifest manifest,
                                                            bool signaling_only, size_t writer_size = 0) {
    CallReader reader(request.backend.node.loop, request.backend.store, manifest, signaling_only);
    if (request.prefetch) reader.adopt_reads(std::move(request.prefetch->blocks));
    const size_t reserved_size = reader.get_memory_estimate() + writer_size;
    if (!request.backend.download_budget.reserve_memory(reserved_size)) {
      return make_busy_error(
          fmt::format("node {} is at its limit of concurrent fetches: retry, or use another node",
                      request.backend.node.name));
    }
    const EventLoop& loop = request.backend.node.loop;
    const Timestamp lookup_end = loop.get_monotonic_time();
    std::shared_ptr<Download> download(
        new Download(request.backend, std::move(manifest), std::move(reader), reserved_size));
    RETURN_IF_ERROR(request.write_audit_entry(action, download->manifest_.id()));
    const Timestamp audit_end = loop.get_monotonic_time();
    download->advance_batch();
    if (!download->batch_.empty())
      RETURN_IF_ERROR(download->count_failure(download->batch_.front().status()));
    download->timing_ =
        fmt::format("lookup;dur={:.1f}, audit;dur={:.1f}, read;dur={:.1f}",
                    to_milliseconds(lookup_end - request.start_time), to_milliseconds(audit_end - lookup_end),
                    to_milliseconds(download->read_duration_));
    if (loop.get_monotonic_time() - request.start_time > kSlowStartDuration)
      spdlog::info("slow start of {} {}, in ms: {}", action, download->manifest_.id(), download->timing_);
    return download;
  }

  ~Download() {
    if (next_batch_.valid()) next_batch_.wait();
    backend_.download_budget.release_reservation(reserved_size_);
    ++backend_.counters.download_count;
    if (read_duration_ > kSlowReadDuration) ++backend_.counters.slow_download_count;
  }

  const pb::Manifest& get_manifest() const { return manifest_; }
  // The steps before the first byte, as the value of a Server-Timing header.
  const std::string& get_timing() const { return timing_; }

  // Calls consumer.add_slice for each slice.
  template <typename Consumer>
  Status feed_slices(Consumer& consumer) {
    for (; !batch_.empty(); advance_batch()) {
      for (StatusOr<std::vector<Fragment>>& slice : batch_) {
        RETURN_IF_ERROR(count_failure(slice.status()));
        RETURN_IF_ERROR(consumer.add_slice(*std::move(slice)));
      }
    }
    return absl::OkStatus();
  }

 private:
  Download(ApiBackend& backend, pb::Manifest manifest, CallReader reader, size_t reserved_size)
      : backend_(backend),
        manifest_(std::move(manifest)),
        reader_(std::move(reader)),
        reserved_size_(reserved_size) {
    request_next_batch();
  }

  void request_next_batch() {
    if (!reader_.is_finished()) next_batch_ = submit_task(backend_.node.loop, reader_.read_slice_batch());
  }

  // Leaves `batch_` empty after the last slice.
  void advance_batch() {
    batch_.clear();
    if (!next_batch_.valid()) return;
    const Timestamp start = backend_.node.loop.get_monotonic_time();
    batch_ = next_batch_.get();
    read_duration_ += backend_.node.loop.get_monotonic_time() - start;
    request_next_batch();
  }

  Status count_failure(Status read_status) {
    if (!read_status.ok()) ++backend_.counters.failed_download_count;
    return read_status;
  }

  ApiBackend& backend_;
  pb::Manifest manifest_;
  CallReader reader_;
  const size_t reserved_size_;
  CallReader::SliceBatch batch_;
  std::future<CallReader::SliceBatch> next_batch_;
  Duration read_duration_ = 0;
  std::string timing_;
};

HttpResponse add_revision_headers(HttpResponse response, const pb::Manifest& manifest) {
  response.headers["Callcap-Id"] = manifest.id();
  response.headers["Callcap-Revision"] = manifest.revision();
  response.headers["Callcap-End-Confirmed"] = manifest.is_end_confirmed() ? "true" : "false";
  if (manifest.is_early())
    response.headers["Callcap-Complete-Until"] = format_time(manifest.complete_until());
  return response;
}

HttpResponse make_file_response(const pb::Manifest& manifest, std::string_view extension,
                                const char* content_type) {
  return add_revision_headers(
      {.content_type = content_type,
       .headers = {{"Content-Disposition",
                    fmt::format("attachment; filename=\"{}.{}\"", manifest.id(), extension)},
                   {"Callcap-Gap-Count", std::to_string(manifest.gaps_size())},
                   {"Callcap-Possible-Gap-Count", std::to_string(manifest.possible_gaps_size())}}},
      manifest);
}

void set_capture_body(HttpResponse& response, const std::shared_ptr<Download>& download,
                      const DumpOptions& options) {
  response.headers["Server-Timing"] = download->get_timing();
  response.write_body = [download, options](const HttpResponse::Sink& sink) {
    DumpWriter writer(download->get_manifest(), options, sink);
    RETURN_IF_ERROR(download->feed_slices(writer));
    return writer.finish_dump();
  };
}

void add_omitted_media_header(HttpResponse& response, const pb::Manifest& manifest, const IpPrefix& peer) {
  constexpr size_t kMaxAddressCount = 16;
  std::vector<std::string> addresses;
  for (const IpAddress& address : list_omitted_media_addresses(manifest, peer)) {
    if (addresses.size() < kMaxAddressCount) addresses.push_back(format_ip_address(address));
  }
  if (!addresses.empty()) response.headers["Callcap-Omitted-Media"] = absl::StrJoin(addresses, ", ");
}

Status remove_expired_audio(pb::Manifest& manifest) {
  if (ReducedFragments(manifest).is_empty()) return absl::OkStatus();
  remove_media_tracks(manifest, pb::BlockLocation::RTP_HEADERS);
  for (const pb::Record& record : manifest.fragments()) {
    if (std::ranges::any_of(record.fragment().track_keys(), [](uint32_t key) { return key % 2 == 0; }))
      return absl::OkStatus();
  }
  for (const pb::ManifestGap& gap : manifest.gaps()) {
    if (has_reason(gap, GapReason::kNotRecorded))
      return absl::InvalidArgumentError("the call has no audio: " + gap.message());
  }
  return absl::InvalidArgumentError("the call has no audio: its media payloads are past their retention");
}

}  // namespace

ApiResult download_dump(const ApiRequest& request, pb::Manifest manifest) {
  const std::string& extension = request.http.path.back();
  const bool is_pcap = extension == "pcap";
  DumpOptions options{.format = is_pcap ? DumpOptions::Format::kPcap : DumpOptions::Format::kPcapng};
  ASSIGN_OR_RETURN(options.deduplicate, request.http.get_flag("deduplicate"));
  ASSIGN_OR_RETURN(options.signaling_only, request.http.get_flag("signaling_only"));
  ASSIGN_OR_RETURN(options.omits_payload, request.http.get_flag("no_payload"));
  // An empty value is refused, because it would give the packets of all peers.
  if (request.http.parameters.contains("peer")) {
    ASSIGN_OR_RETURN(options.peer, parse_ip_prefix(request.http.get_parameter("peer")));
  }
  options.is_provisional = manifest.state() == pb::Manifest::NOT_YET_SEALED;
  options.masks_keys = request.token.scope() < pb::Token::MEDIA;
  options.signaling_only |= options.masks_keys;

  ASSIGN_OR_RETURN(const bool includes_related, request.http.get_flag("with_related"));
  RelatedCalls related;
  if (includes_related) {
    if (options.peer) return absl::InvalidArgumentError("with_related does not apply to the file of a peer");
    ASSIGN_OR_RETURN(related, look_up_related_calls(request.backend, manifest));
    ASSIGN_OR_RETURN(const bool allows_provisional, request.http.get_flag("provisional"));
    const pb::Manifest* unsealed = related.find_unsealed_call();
    if (unsealed && !allows_provisional) return report_unsealed_related_call(*unsealed);
    options.is_provisional |= unsealed != nullptr;
  }

  // Classic pcap has no comment, so its name is the only mark of a partial file.
  std::vector<std::string> marks;
  if (options.peer || options.omits_payload) marks.emplace_back("partial");
  if (includes_related) marks.emplace_back("related");
  if (options.is_provisional) marks.emplace_back("provisional");
  const std::string mark = absl::StrJoin(marks, ".");
  if (includes_related) merge_related_calls(related, manifest, options);
  for (const pb::Manifest& call : related.manifests)
    RETURN_IF_ERROR(request.write_audit_entry("fetch_related", call.id()));
  HttpResponse response =
      make_file_response(manifest, mark.empty() ? extension : mark + '.' + extension,
                         is_pcap ? "application/vnd.tcpdump.pcap" : "application/x-pcapng");
  if (includes_related) {
    response.headers["Callcap-Related-Count"] = std::to_string(related.manifests.size());
    response.headers["Callcap-Omitted-Related-Count"] = std::to_string(related.omissions.size());
  }
  response.headers["Callcap-Content"] = !mark.empty() ? mark : options.signaling_only ? "signaling" : "all";
  if (options.masks_keys || options.omits_payload) response.headers["Callcap-Masked"] = "true";
  if (options.signaling_only) {
    response.headers["Callcap-Signaling-Only"] = "true";
  } else if (options.peer) {
    add_omitted_media_header(response, manifest, *options.peer);
  }
  ASSIGN_OR_RETURN(auto download,
                   Download::start_download(request, options.signaling_only ? "fetch_signaling" : "fetch",
                                            std::move(manifest), options.signaling_only));
  set_capture_body(response, download, options);
  return response;
}

bool is_plain_fetch(const ApiRequest& request) {
  const HttpRequest& http = request.http;
  const auto is_unset = [&](const char* name) { return !http.get_flag(name).value_or(true); };
  return request.token.scope() >= pb::Token::MEDIA && is_unset("signaling_only") &&
         is_unset("with_related") && http.get_flag("deduplicate").ok() && http.get_flag("no_payload").ok() &&
         !http.parameters.contains("peer") && request.backend.download_budget.has_free_slot();
}

ApiResult download_withheld_packets(const ApiRequest& request, pb::Manifest manifest) {
  ASSIGN_OR_RETURN(const bool omits_payload, request.http.get_flag("no_payload"));
  ASSIGN_OR_RETURN(const bool is_signaling_only, request.http.get_flag("signaling_only"));
  if (omits_payload || is_signaling_only || request.http.parameters.contains("peer"))
    return absl::InvalidArgumentError("peer, no_payload and signaling_only do not apply to withheld packets");
  DumpOptions options{.is_withheld = true};
  ASSIGN_OR_RETURN(options.deduplicate, request.http.get_flag("deduplicate"));
  ApiBackend& backend = request.backend;
  const auto fragments = backend.run_on_loop([&] { return backend.index.find_withheld_fragments(manifest); });
  RETURN_IF_ERROR(to_unavailable(fragments.status()));
  manifest.mutable_fragments()->Assign(fragments->begin(), fragments->end());
  skip_expired_blocks(manifest, std::bind_front(&ClusterClock::subtract_elapsed_time, &backend.node.clock));
  report_expired_media(manifest);

  HttpResponse response = make_file_response(manifest, request.http.path.back(), "application/x-pcapng");
  response.headers["Callcap-Content"] = "withheld";
  ASSIGN_OR_RETURN(auto download, Download::start_download(request, "fetch_withheld", std::move(manifest),
                                                           /*signaling_only=*/false));
  set_capture_body(response, download, options);
  return response;
}

ApiResult get_messages(const ApiRequest& request, pb::Manifest manifest) {
  ASSIGN_OR_RETURN(auto download, Download::start_download(request, "show_messages", std::move(manifest),
                                                           /*signaling_only=*/true));
  LadderBuilder ladder;
  PacketMerger merger(download->get_manifest(), /*signaling_only=*/true, [&](const MergedPacket& packet) {
    Bytes frame(get_frame_size(packet.track, packet.record));
    write_frame(packet.fragment, packet.track, packet.record, frame.data());
    ladder.add_observation(packet.fragment.node, packet.track.interface,
                           {packet.time, frame, packet.track.truncated_size, 0, packet.track.direction});
  });
  RETURN_IF_ERROR(download->feed_slices(merger));
  RETURN_IF_ERROR(merger.finish_merge());
  nlohmann::ordered_json body = ladder.finish_ladder();
  if (request.token.scope() < pb::Token::MEDIA) {
    for (auto& message : body["messages"]) message["text"] = mask_secrets(message["text"].get<std::string>());
  }
  escape_invalid_strings(body);
  return add_revision_headers(make_json_response(body), download->get_manifest());
}

ApiResult list_dtmf_events(const ApiRequest& request, pb::Manifest manifest) {
  const bool has_expired_payloads = std::ranges::any_of(manifest.gaps(), [](const pb::ManifestGap& gap) {
    return has_reason(gap, GapReason::kPayloadExpired) || has_reason(gap, GapReason::kMediaExpired);
  });
  remove_media_tracks(manifest, pb::BlockLocation::RTP_HEADERS);
  ASSIGN_OR_RETURN(auto download, Download::start_download(request, "fetch_dtmf", std::move(manifest),
                                                           /*signaling_only=*/false));
  DtmfLister lister(download->get_manifest());
  RETURN_IF_ERROR(download->feed_slices(lister));
  ASSIGN_OR_RETURN(auto body, lister.finish_list());
  body["gap_count"] = download->get_manifest().gaps_size();
  if (has_expired_payloads) body["has_expired_payloads"] = true;
  return add_revision_headers(make_json_response(body), download->get_manifest());
}

ApiResult download_audio(const ApiRequest& request, pb::Manifest manifest) {
  ASSIGN_OR_RETURN(const uint32_t hop_number, request.http.get_integer("hop", 1, UINT16_MAX, 0));
  RETURN_IF_ERROR(remove_expired_audio(manifest));
  ASSIGN_OR_RETURN(const AudioSelection selection, select_audio_hops(manifest, hop_number));
  HttpResponse response = make_file_response(manifest, "wav", "audio/wav");
  if (!selection.omitted_codecs.empty())
    response.headers["Callcap-Omitted-Codecs"] = absl::StrJoin(selection.omitted_codecs, ", ");
  if (hop_number != 0) {
    const pb::MediaHop& hop = manifest.media_path(static_cast<int>(hop_number) - 1);
    response.headers["Callcap-Hop"] =
        fmt::format("{} {} {}", format_endpoint(decode_endpoint(hop.source())),
                    format_endpoint(decode_endpoint(hop.destination())), hop.ssrc());
  }
  response.headers["Callcap-Start"] = format_time(WavWriter(manifest, selection, nullptr).get_start());
  const size_t writer_size = WavWriter::estimate_memory(manifest, selection);
  ASSIGN_OR_RETURN(auto download, Download::start_download(request, "fetch_audio", std::move(manifest),
                                                           /*signaling_only=*/false, writer_size));
  response.write_body = [download, selection](const HttpResponse::Sink& sink) {
    WavWriter writer(download->get_manifest(), selection, sink);
    RETURN_IF_ERROR(download->feed_slices(writer));
    return writer.finish_audio();
  };
  return response;
}

}  // namespace callcap
