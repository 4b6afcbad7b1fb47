#include "launch/folder/checked_json.hpp"

#include <fmt/format.h>

#include "launch/folder/manifest.hpp"

namespace spikemux::launch {
namespace {

/// A path need not be UTF-8.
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

}  // namespace spikemux::launch
