#include "launch/conversion/earlier_report.hpp"

#include "base/reading.hpp"
#include "launch/folder/files/checked_json.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/system/files.hpp"

namespace spikemux::conversion {
namespace {

constexpr const char* digest_key = "weights_digest";

/// Empty if it is missing, cannot be read, is damaged or is of a later format. No run needs it to go on.
launch::Report report_in(const Path& file) try {
  const std::optional<std::string> text = read_file(file);
  return text ? launch::parse_checked(*text, 1) : launch::Report::object();
} catch (const Error&) {
  return launch::Report::object();
}

bool is_only_place_of_digest(const launch::Report& report) {
  const std::string release = report.value("version", "");
  const bool is_early =
      release.starts_with("0.10.") || (release.starts_with("0.") && release.find('.', 2) == 3);
  return is_early && report.contains(digest_key) && report.at("last_saved_step") < report.at("last_step");
}

}  // namespace

void keep_earlier_report(const Path& folder, launch::EarlierFiles& changed) {
  const launch::Report report = report_in(launch::report_file(folder));
  if (!is_only_place_of_digest(report)) return;
  changed.keep(folder / launch::earlier_report_name);
  launch::replace_file(folder / launch::earlier_report_name, launch::checked_text(report));
}

void add_earlier_weights_digest(const Path& folder, launch::Report& report) {
  if (report.contains(digest_key) || !report.contains("saving")) return;
  const launch::Report kept = report_in(folder / launch::earlier_report_name);
  const auto agrees = [&](const char* key) { return kept.contains(key) && kept.at(key) == report.at(key); };
  if (agrees("last_step") && agrees("record_digest")) report[digest_key] = kept.at(digest_key);
}

}  // namespace spikemux::conversion
