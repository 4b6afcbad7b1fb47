// The JSON files of a run's folder carry a checksum, so that damage never passes for another value.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

#include "spikemux/errors.hpp"

namespace spikemux::launch {

using Json = nlohmann::ordered_json;

/// The file is intact, and from a later release.
struct LaterFormat : InputError {
  using InputError::InputError;
};

/// `object` has a "format". The text also has "checksum", which covers all other keys and values.
std::string checked_text(Json object);

/// Throws FormatError or LaterFormat. Only format 1 may lack the checksum.
Json parse_checked(std::string_view text, int newest_format);

/// A string, or an array of bytes for a path that is not UTF-8.
Json json_of_path(const std::filesystem::path& path);
std::filesystem::path path_from(const Json& json);

}  // namespace spikemux::launch
