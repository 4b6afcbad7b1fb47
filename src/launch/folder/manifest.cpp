#include "launch/folder/manifest.hpp"

#include <fmt/format.h>

#include "launch/folder/checked_json.hpp"
#include "launch/folder/earlier_releases.hpp"
#include "launch/system/files.hpp"

namespace spikemux::sim {

NLOHMANN_JSON_SERIALIZE_ENUM(Release, {{Release::up_to_0_3, "0.3"},
                                       {Release::v0_4, "0.4"},
                                       {Release::v0_5, "0.5"},
                                       {Release::v0_5_1, "0.5.1"}})

}  // namespace spikemux::sim

namespace spikemux::launch {
namespace {

constexpr int format_version = 4;

Digest from_hex(const Json& text) { return std::stoull(text.get<std::string>(), nullptr, 16); }

StoredFile stored_file_from(const Json& json) {
  StoredFile file{json.at("name"), json.at("size"), from_hex(json.at("checksum"))};
  if (file.name.find('/') != std::string::npos) throw FormatError("a file lies outside the model's folder");
  return file;
}

}  // namespace

std::string to_text(const Manifest& manifest) {
  Json files = Json::array();
  for (const StoredFile& file : manifest.files) {
    files.push_back({{"name", file.name}, {"size", file.size}, {"checksum", hex(file.checksum)}});
  }
  Json json = {{"format", format_version},        {"run", hex(manifest.run)},
               {"revision", manifest.revision},   {"model_digest", hex(manifest.model)},
               {"options", manifest.options},     {"model_files", files},
               {"reference", manifest.reference}, {"edition", manifest.edition},
               {"begun_by", manifest.begun_by},   {"simulated_by", manifest.simulated_by}};
  if (const auto& origin = manifest.origin) {
    json["origin"] = {{"folder", json_of_path(origin->folder)},
                      {"step", origin->step},
                      {"digest", hex(origin->model)},
                      {"changes", hex(origin->changes)}};
    if (!manifest.knows_origins_path) json["origin"]["fetched"] = true;
  }
  if (manifest.earlier_step > 0) json["earlier_step"] = manifest.earlier_step;
  if (manifest.origins_gains) json["origins_gains"] = hex(*manifest.origins_gains);
  if (manifest.origins_run != 0) json["origins_run"] = hex(manifest.origins_run);
  if (manifest.restarts) json["restarts"] = hex(*manifest.restarts);
  return checked_text(json);
}

Manifest manifest_from(std::string_view text) try {
  const Json json = parse_checked(text, format_version);
  Manifest manifest{from_hex(json.at("run")),
                    json.at("revision"),
                    from_hex(json.at("model_digest")),
                    completed(normalised(json.at("options"))),
                    {},
                    json.at("reference")};
  manifest.edition = json.value("edition", manifest.edition);
  manifest.begun_by = json.value("begun_by", manifest.begun_by);
  manifest.simulated_by = json.value("simulated_by", std::set<sim::Release>());
  manifest.earlier_step = json.value("earlier_step", Step());
  for (const Json& file : json.at("model_files")) manifest.files.push_back(stored_file_from(file));
  if (const auto origin = json.find("origin"); origin != json.end()) {
    manifest.origin = {path_from(origin->at("folder")), origin->at("step"), from_hex(origin->at("digest")),
                       from_hex(origin->value("changes", Json("0")))};
    manifest.knows_origins_path = !origin->value("fetched", false);
  }
  if (json.contains("origins_gains")) manifest.origins_gains = from_hex(json.at("origins_gains"));
  manifest.origins_run = from_hex(json.value("origins_run", Json("0")));
  if (json.contains("restarts")) manifest.restarts = from_hex(json.at("restarts"));
  manifest.has_checksum = json.at("format") != 1;
  return manifest;
} catch (const LaterFormat&) {
  throw;
} catch (const std::exception& error) {
  throw FormatError(error.what());
}

Path manifest_file(const Path& folder) { return folder / "run.json"; }

bool has_manifest(const Path& folder) {
  std::error_code ignored;
  return std::filesystem::exists(manifest_file(folder), ignored);
}

std::optional<Manifest> read_manifest(const Path& folder) try {
  const auto text = read_file(manifest_file(folder));
  if (!text) return {};
  Manifest manifest = manifest_from(*text);
  if (manifest.simulated_by.empty()) infer_releases(manifest);
  return manifest;
} catch (const LaterFormat& error) {
  throw LaterFormat(fmt::format("{} cannot be read: {}", manifest_file(folder).string(), error.what()));
} catch (const FormatError& error) {
  throw FormatError(fmt::format("{} cannot be read: {}", manifest_file(folder).string(), error.what()));
}

std::optional<Manifest> readable_manifest(const Path& folder) try {
  return read_manifest(folder);
} catch (const FormatError&) {
  return {};
}

void write_manifest(const Path& folder, const Manifest& manifest) {
  const std::string text = to_text(manifest);
  if (read_file(manifest_file(folder)) != text) replace_file(manifest_file(folder), text);
}

void remove_manifest(const Path& folder) { make_system_disk()->remove(manifest_file(folder)); }

Digest agreement_digest(const Manifest& manifest) {
  return checksum(text_bytes(to_text({manifest.run, 0, manifest.model, common_part(manifest.options), {}})));
}

std::string hex(Digest digest) { return fmt::format("{:016x}", digest); }

}  // namespace spikemux::launch
