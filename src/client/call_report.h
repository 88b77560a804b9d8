#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace callcap {

struct ReportOptions {
  size_t width = 120;
  bool uses_color = false;
  bool includes_message_text = false;
};

// Returns the output of `callcap show`. `manifest` has its ladder under the key "signaling".
std::string render_call_report(const nlohmann::ordered_json& manifest, const ReportOptions& options);

}  // namespace callcap
