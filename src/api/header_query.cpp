#include "api/header_query.h"

#include <fmt/format.h>

#include <set>

#include "records/conversions.h"
#include "records/indexed_headers.h"

namespace callcap {

StatusOr<std::string> parse_header_query(const std::string& text, const ClusterView& view) {
  const size_t separator = text.find_first_of("=:");
  if (separator == std::string::npos)
    return absl::InvalidArgumentError(fmt::format("header is \"{}\", expected NAME=VALUE", text));
  const std::string name(absl::StripAsciiWhitespace(text.substr(0, separator)));
  std::set<std::string> indexed_names;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    for (const std::string& header : node.indexed_headers())
      indexed_names.insert(absl::AsciiStrToLower(header));
  }
  if (indexed_names.contains(absl::AsciiStrToLower(name)))
    return escape_invalid_utf8(make_indexed_header(name, std::string_view(text).substr(separator + 1)));
  return absl::InvalidArgumentError(
      fmt::format("header \"{0}\" is not indexed; start the sniffers with --indexed-header {0}{1}{2}", name,
                  indexed_names.empty() ? "" : ", or use one of ", fmt::join(indexed_names, ", ")));
}

}  // namespace callcap
