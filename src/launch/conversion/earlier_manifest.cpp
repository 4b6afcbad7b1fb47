#include "launch/conversion/earlier_manifest.hpp"

#include "launch/folder/files/checked_json.hpp"

namespace spikemux::conversion {
namespace {

/// Formats 1 and 2 name none.
Release release_under(const char* key, const launch::Json& json) {
  const launch::Json name = json.value(key, launch::Json());
  if (name == "0.5.1") return Release::v0_5_1;
  return name == "0.5" ? Release::v0_5 : Release::v0_4;
}

}  // namespace

EarlierManifest::EarlierManifest(std::string_view text) {
  const launch::Json json = launch::parse_checked(text, launch::manifest_format - 1);
  format = json.at("format");
  edition = release_under("edition", json);
  begun_by = release_under("begun_by", json);
}

std::uint64_t EarlierManifest::salt() const {
  if (begun_by == Release::v0_5_1) return 51;
  return begun_by == Release::v0_5 ? 5 : 0;
}

}  // namespace spikemux::conversion
