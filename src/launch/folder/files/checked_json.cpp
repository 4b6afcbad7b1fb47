#include "launch/folder/files/checked_json.hpp"

#include <fmt/format.h>

#include "launch/folder/files/manifest.hpp"

namespace spikemux::launch {
namespace {

constexpr int deepest_nesting = 64;

/// Replaces what is not UTF-8.
std::string dump(const Json& json, int indent) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

std::string checksum_of(const Json& object) { return hex(checksum(text_bytes(dump(object, -1)))); }

}  // namespace

std::string checked_text(Json object) {
  const std::string sum = checksum_of(object);
  object["checksum"] = sum;
  return dump(object, 2) + "\n";
}

Json parse_checked(std::string_view text, int newest_format) try {
  // Copying and printing take the stack for each level.
  const auto refuse_depth = [](int depth, Json::parse_event_t, const Json&) {
    if (depth > deepest_nesting) throw FormatError("it is nested more deeply than any file of a run");
    return false;  // This first pass keeps nothing.
  };
  std::ignore = Json::parse(text, refuse_depth);
  Json object = Json::parse(text);
  const Json sum = object.value("checksum", Json());
  object.erase("checksum");
  const int format = object.at("format");
  if (sum != checksum_of(object) && !(sum.is_null() && format == 1)) {
    throw FormatError("its checksum is wrong, so it was damaged or edited");
  }
  if (format > newest_format) {
    throw LaterFormat(
        fmt::format("it has format {}, and this spikemux reads formats up to {}", format, newest_format));
  }
  return object;
} catch (const Json::parse_error& error) {
  throw FormatError(fmt::format("it stops being JSON at byte {}", error.byte));
} catch (const Json::exception& error) {
  throw FormatError(error.what());
}

Json json_of_path(const std::filesystem::path& path) {
  Json text = path.string();
  if (Json::parse(dump(text, -1)) == text) return text;
  return std::vector<unsigned char>(path.native().begin(), path.native().end());
}

std::filesystem::path path_from(const Json& json) {
  if (json.is_string()) return json.get<std::string>();
  const auto bytes = json.get<std::vector<unsigned char>>();
  return std::string(bytes.begin(), bytes.end());
}

}  // namespace spikemux::launch
