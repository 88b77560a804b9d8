#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "api/call_reader.h"
#include "api/handlers.h"
#include "base/time_units.h"
#include "dump/dump_writer.h"
#include "dump/ladder_builder.h"
#include "dump/wav_writer.h"

namespace callcap {
namespace {

constexpr Duration kSlowStartDuration = 500 * kMillisecond;
constexpr Duration kSlowReadDuration = 5 * kSecond;

// The packets of one call on their way to one client. Holds one of the backend's download slots.
class Download {
 public:
  // Returns once the request is in the audit log and the first slice is read, so that most failures are
  // reported with a status and a message.
  static StatusOr<std::shared_ptr<Download>> start_download(const ApiRequest& request,
                                                            std::string_view action, pb::Manifest manifest,
                                                            bool signaling_only) {
    if (!request.backend.download_slots.try_acquire()) {
      return absl::UnavailableError(
          fmt::format("node {} is at its limit of concurrent fetches: retry, or use another node",
                      request.backend.node.name));
    }
    const EventLoop& loop = request.backend.node.loop;
    const Timestamp lookup_end = loop.get_monotonic_time();
    std::shared_ptr<Download> download(new Download(request.backend, std::move(manifest), signaling_only));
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
    backend_.download_slots.release();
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
  Download(ApiBackend& backend, pb::Manifest manifest, bool signaling_only)
      : backend_(backend),
        manifest_(std::move(manifest)),
        reader_(backend.node.loop, backend.store, manifest_, signaling_only) {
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
  CallReader::SliceBatch batch_;
  std::future<CallReader::SliceBatch> next_batch_;
  Duration read_duration_ = 0;
  std::string timing_;
};

HttpResponse make_file_response(const pb::Manifest& manifest, std::string_view extension,
                                const char* content_type) {
  return {.content_type = content_type,
          .headers = {{"Content-Disposition",
                       fmt::format("attachment; filename=\"{}.{}\"", manifest.id(), extension)},
                      {"Callcap-Id", manifest.id()},
                      {"Callcap-Revision", manifest.revision()},
                      {"Callcap-Gap-Count", std::to_string(manifest.gaps_size())}}};
}

}  // namespace

ApiResult download_dump(const ApiRequest& request, pb::Manifest manifest) {
  const std::string& extension = request.http.path.back();
  const bool is_pcap = extension == "pcap";
  DumpOptions options{.format = is_pcap ? DumpOptions::Format::kPcap : DumpOptions::Format::kPcapng};
  ASSIGN_OR_RETURN(options.deduplicate, request.http.get_flag("deduplicate"));
  ASSIGN_OR_RETURN(options.signaling_only, request.http.get_flag("signaling_only"));
  options.signaling_only |= request.token.scope() < pb::Token::MEDIA;

  HttpResponse response = make_file_response(
      manifest, extension, is_pcap ? "application/vnd.tcpdump.pcap" : "application/x-pcapng");
  response.headers["Callcap-Content"] = options.signaling_only ? "signaling" : "all";
  ASSIGN_OR_RETURN(auto download,
                   Download::start_download(request, options.signaling_only ? "fetch_signaling" : "fetch",
                                            std::move(manifest), options.signaling_only));
  response.headers["Server-Timing"] = download->get_timing();
  response.write_body = [download, options](const HttpResponse::Sink& sink) {
    DumpWriter writer(download->get_manifest(), options, sink);
    RETURN_IF_ERROR(download->feed_slices(writer));
    return writer.finish_dump();
  };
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
  return make_json_response(ladder.finish_ladder());
}

ApiResult download_audio(const ApiRequest& request, pb::Manifest manifest) {
  ASSIGN_OR_RETURN(const uint32_t hop_number, request.http.get_integer("hop", 1, UINT16_MAX, 0));
  ASSIGN_OR_RETURN(const std::vector<int> hops, select_audio_hops(manifest, hop_number));
  HttpResponse response = make_file_response(manifest, "wav", "audio/wav");
  ASSIGN_OR_RETURN(auto download, Download::start_download(request, "fetch_audio", std::move(manifest),
                                                           /*signaling_only=*/false));
  response.write_body = [download, hops](const HttpResponse::Sink& sink) {
    WavWriter writer(download->get_manifest(), hops, sink);
    RETURN_IF_ERROR(download->feed_slices(writer));
    return writer.finish_audio();
  };
  return response;
}

}  // namespace callcap
