#include "launch/folder/files/manifest.hpp"

#include <fmt/format.h>

#include "base/reading.hpp"
#include "launch/conversion/conversion.hpp"
#include "launch/folder/files/checked_json.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {
namespace {

Digest from_hex(const Json& text) { return std::stoull(text.get<std::string>(), nullptr, 16); }

StoredFile stored_file_from(const Json& json) {
  StoredFile file{json.at("name"), json.at("size"), from_hex(json.at("checksum"))};
  if (file.name.find('/') != std::string::npos) throw FormatError("a file lies outside the model's folder");
  return file;
}

std::optional<Digest> digest_under(const char* key, const Json& json) {
  return json.contains(key) ? std::optional(from_hex(json.at(key))) : std::nullopt;
}

Json json_of(const Manifest& manifest) {
  Json files = Json::array();
  for (const StoredFile& file : manifest.files) {
    files.push_back({{"name", file.name}, {"size", file.size}, {"checksum", hex(file.checksum)}});
  }
  Json json = {
      {"format", manifest_format},           {"run", hex(manifest.run)},     {"revision", manifest.revision},
      {"model_digest", hex(manifest.model)}, {"options", manifest.options},  {"model_files", files},
      {"reference", manifest.reference},     {"names", hex(manifest.names)}, {"salt", manifest.salt}};
  if (const auto& origin = manifest.origin) {
    json["origin"] = {{"folder", json_of_path(origin->folder)},
                      {"step", origin->step},
                      {"digest", hex(origin->model)},
                      {"changes", hex(origin->changes)}};
    if (!manifest.knows_origins_path) json["origin"]["fetched"] = true;
    if (manifest.begins_at_kept_step) json["origin"]["kept"] = true;
    if (manifest.names_first_step) json["origin"]["named"] = true;
  }
  if (manifest.has_changes()) {
    json["needs"] = Json::array({"changes"});
    json["slice_steps"] = manifest.slice_steps;
  }
  if (const auto& end = manifest.script_end)
    json["script_end"] = {{"entries", end->entries}, {"step", end->step}};
  if (manifest.has_host_list) json["host_list"] = true;
  if (manifest.witness_key != 0) json["witness_key"] = hex(manifest.witness_key);
  if (manifest.restarts) json["restarts"] = hex(*manifest.restarts);
  if (!manifest.origins_place.empty()) json["origins_place"] = json_of_path(manifest.origins_place);
  if (manifest.origins_run != 0) json["origins_run"] = hex(manifest.origins_run);
  if (manifest.origins_log) json["origins_log"] = hex(*manifest.origins_log);
  if (manifest.judged_for > 0) json["judged_for"] = manifest.judged_for;
  for (const sim::QuirkText& each : sim::quirk_texts) {
    if (manifest.quirks.has(each.quirk)) json["quirks"].push_back(each.name);
  }
  if (!manifest.earlier_results.empty()) json["earlier_results"] = manifest.earlier_results;
  if (manifest.recordings_unknown_until > 0)
    json["recordings_unknown_until"] = manifest.recordings_unknown_until;
  if (manifest.sum_keys != sim::SumKeys()) {
    json["sum_keys"] = {manifest.sum_keys.own, manifest.sum_keys.origins};
    if (std::isfinite(manifest.sum_keys.limit)) json["sum_limit"] = manifest.sum_keys.limit;
  }
  if (!manifest.scripts_gains.empty()) json["scripts_gains"] = manifest.scripts_gains;
  if (!manifest.doubtful_gains.empty()) json["doubtful_gains"] = manifest.doubtful_gains;
  if (manifest.copy_digest) json["copy_digest"] = hex(*manifest.copy_digest);
  if (manifest.origins_gains) json["origins_gains"] = hex(*manifest.origins_gains);
  return json;
}

/// A later release may add keys without a new format. It lists those that no reader may pass over.
std::string other_keys_in(Json json, const Manifest& known) {
  const Json own = json_of(known);
  if (const Json needed = json.value("needs", Json::array()); needed != own.value("needs", Json::array()))
    throw LaterFormat(fmt::format("it needs a later spikemux, which knows {}", needed.dump()));
  for (const auto& entry : own.items()) json.erase(entry.key());
  return json.empty() ? "" : json.dump();
}

}  // namespace

bool Manifest::has_file(std::string_view name) const {
  return std::ranges::count(files, name, &StoredFile::name) > 0;
}

std::string Manifest::name_of(std::string_view name) const {
  return has_file(converted_name(name)) ? converted_name(name) : std::string(name);
}

std::string to_text(const Manifest& manifest) {
  if (manifest.is_earlier()) return conversion::text_of_earlier(manifest);
  Json json = json_of(manifest);
  if (!manifest.other_keys.empty()) json.update(Json::parse(manifest.other_keys));
  return checked_text(json);
}

Manifest manifest_from(std::string_view text) try {
  const Json json = parse_checked(text, manifest_format);
  Manifest manifest{from_hex(json.at("run")),
                    json.at("revision"),
                    from_hex(json.at("model_digest")),
                    completed(normalised(json.at("options"))),
                    {},
                    json.at("reference")};
  for (const Json& file : json.at("model_files")) manifest.files.push_back(stored_file_from(file));
  if (const auto origin = json.find("origin"); origin != json.end()) {
    manifest.origin = {path_from(origin->at("folder")), origin->at("step"), from_hex(origin->at("digest")),
                       digest_under("changes", *origin).value_or(0)};
    manifest.knows_origins_path = !origin->value("fetched", false);
    manifest.begins_at_kept_step = origin->value("kept", false);
    manifest.names_first_step = origin->value("named", false);
  }
  manifest.restarts = digest_under("restarts", json);
  if (const auto place = json.find("origins_place"); place != json.end())
    manifest.origins_place = path_from(*place);
  manifest.origins_run = digest_under("origins_run", json).value_or(0);
  manifest.origins_log = digest_under("origins_log", json);
  manifest.origins_gains = digest_under("origins_gains", json);
  manifest.judged_for = json.value("judged_for", 0U);
  const auto quirks = json.value("quirks", std::vector<std::string>());
  for (const sim::QuirkText& each : sim::quirk_texts) {
    if (std::ranges::count(quirks, each.name) > 0) manifest.quirks.add(each.quirk);
  }
  if (json.at("format") < manifest_format) return conversion::earlier_manifest(std::move(manifest), text);
  manifest.names = from_hex(json.at("names"));
  manifest.salt = json.at("salt");
  manifest.slice_steps = json.value("slice_steps", Step());
  if (const auto end = json.find("script_end"); end != json.end())
    manifest.script_end = {end->at("entries"), end->at("step")};
  manifest.has_host_list = json.value("host_list", false);
  manifest.witness_key = digest_under("witness_key", json).value_or(0);
  manifest.earlier_results = json.value("earlier_results", "");
  manifest.recordings_unknown_until = json.value("recordings_unknown_until", Step());
  const double unstated_limit = conversion::began_before_0_8(manifest) ? 0 : sim::infinity;
  if (const auto keys = json.find("sum_keys"); keys != json.end())
    manifest.sum_keys = {keys->at(0), keys->at(1), json.value("sum_limit", unstated_limit)};
  manifest.scripts_gains = json.value("scripts_gains", manifest.scripts_gains);
  manifest.doubtful_gains = json.value("doubtful_gains", manifest.doubtful_gains);
  manifest.copy_digest = digest_under("copy_digest", json);
  manifest.other_keys = other_keys_in(json, manifest);
  return manifest;
} catch (const LaterFormat&) {
  throw;
} catch (const std::exception& error) {
  throw FormatError(error.what());
}

Path manifest_file(const Path& folder) { return folder / "run.json"; }

Path spare_manifest_file(const Path& folder) { return manifest_file(folder) += spare_suffix; }

bool has_manifest(const Path& folder) { return is_there(manifest_file(folder)); }

std::optional<std::string> manifest_text(const Path& folder) try {
  return read_file(manifest_file(folder));
} catch (const ReadFailure& failure) {
  if (failure.is_denied()) throw;
  try {
    std::optional<std::string> spare = read_file(spare_manifest_file(folder));
    manifest_from(spare.value_or(""));
    return spare;
  } catch (const Error&) {  // The first failure is the one to tell.
  }
  throw;
}

std::optional<Manifest> read_manifest(const Path& folder) try {
  const auto text = manifest_text(folder);
  if (!text) return {};
  return manifest_from(*text);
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

void write_manifest(const Path& folder, const Manifest& manifest, Disk& disk) {
  const std::string text = to_text(manifest);
  if (!is_known_to_hold(manifest_file(folder), text)) replace_file(manifest_file(folder), text, disk);
}

Digest agreement_digest(const Manifest& manifest) {
  return checksum(text_bytes(to_text({manifest.run, 0, manifest.model, common_part(manifest.options), {}})));
}

std::string hex(Digest digest) { return fmt::format("{:016x}", digest); }

}  // namespace spikemux::launch
