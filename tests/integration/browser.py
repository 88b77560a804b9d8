"""Headless Chromium for the tests of the web page."""

import shutil

from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait


class Browser(webdriver.Chrome):
    def __init__(self, download_directory):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        options.accept_insecure_certs = True
        options.add_experimental_option("prefs", {"download.default_directory": str(download_directory)})
        for flag in [
            "headless",
            "disable-gpu",
            "disable-quic",
            "no-first-run",
            "disable-background-networking",
            "disable-component-update",
            "disable-sync",
            "no-proxy-server",
            "window-size=1400,1000",
            "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 198.19.*",
            "no-sandbox",
        ]:  # This test runs as root.
            options.add_argument(f"--{flag}")
        super().__init__(service=Service(shutil.which("chromedriver")), options=options)

    def select_elements(self, selector):
        return self.find_elements(By.CSS_SELECTOR, selector)

    def wait_for_element(self, selector, text=""):
        return WebDriverWait(self, 30, 0.05, [StaleElementReferenceException]).until(
            lambda _: next(
                (element for element in self.select_elements(selector) if text in element.text), None
            ),
            f"no {selector} with text {text!r}",
        )

    def sign_in(self, url, token):
        self.get(url)
        self.wait_for_element("[name=token]").send_keys(token + "\n")
